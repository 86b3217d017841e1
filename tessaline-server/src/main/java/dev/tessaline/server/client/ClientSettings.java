package dev.tessaline.server.client;

import dev.tessaline.server.config.Credentials;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * How to connect to a node.
 *
 * @param tlsSocketFactory null for plain text
 */
public record ClientSettings(
        Credentials credentials, @Nullable SSLSocketFactory tlsSocketFactory) {
    public static final ClientSettings DEFAULT = new ClientSettings(Credentials.NONE, null);
}
