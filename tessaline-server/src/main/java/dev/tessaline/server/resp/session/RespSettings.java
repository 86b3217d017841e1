package dev.tessaline.server.resp.session;

import dev.tessaline.core.replication.context.ReplicationSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The credentials and limits of the client port.
 *
 * @param passwords supplies the present passwords, which may change while the node runs
 * @param maxBufferedBytes the heap that all connections together may use for requests and unsent replies
 * @param requestTimeout the longest time from the start of an operation to its result
 * @param spillDirectory the directory of the temporary file for slow clients
 * @param proxy whether the server is a proxy, which clients see as one server without a slot map
 */
public record RespSettings(
        Supplier<Passwords> passwords,
        int maxConnections,
        long maxBufferedBytes,
        Duration requestTimeout,
        Path spillDirectory,
        boolean proxy) {
    public static final RespSettings DEFAULT =
            new RespSettings(() -> Passwords.NONE, 10_000, 192L << 20, ReplicationSettings.DEFAULT.requestTimeout());

    public RespSettings {
        if (maxConnections < 1 || maxBufferedBytes < 1) {
            throw new IllegalArgumentException("maxConnections and maxBufferedBytes must be positive, got %d and %d"
                    .formatted(maxConnections, maxBufferedBytes));
        }
    }

    public RespSettings(
            Supplier<Passwords> passwords, int maxConnections, long maxBufferedBytes, Duration requestTimeout) {
        this(
                passwords,
                maxConnections,
                maxBufferedBytes,
                requestTimeout,
                Path.of(System.getProperty("java.io.tmpdir")),
                false);
    }

    public RespSettings asProxy() {
        return new RespSettings(passwords, maxConnections, maxBufferedBytes, requestTimeout, spillDirectory, true);
    }

    public RespSettings withSpillDirectory(Path directory) {
        return new RespSettings(passwords, maxConnections, maxBufferedBytes, requestTimeout, directory, proxy);
    }
}
