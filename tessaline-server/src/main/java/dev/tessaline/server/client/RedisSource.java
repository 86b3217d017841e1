package dev.tessaline.server.client;

import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The Redis or Valkey that an import reads.
 *
 * @param address HOST:PORT of the server, or of any node of its cluster
 * @param tlsSocketFactory null for plain text
 * @param keyPattern the MATCH argument of SCAN
 */
public record RedisSource(
        String address,
        @Nullable String user,
        @Nullable String password,
        @Nullable SSLSocketFactory tlsSocketFactory,
        int databaseIndex,
        String keyPattern) {
    @Override
    public String toString() {
        return address;
    }
}
