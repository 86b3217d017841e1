package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ReplicationSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The credentials and limits of the client port.
 *
 * @param clientPassword the password of the user {@code default}, or null if clients need none
 * @param adminPassword the password of the user {@code admin}; if null, every authenticated client may administer
 * @param maxBufferedBytes the heap that all connections together may use for requests and unsent replies
 * @param requestTimeout the longest time from the start of an operation to its result
 */
public record RespSettings(
        @Nullable String clientPassword,
        @Nullable String adminPassword,
        int maxConnections,
        long maxBufferedBytes,
        Duration requestTimeout) {
    public static final RespSettings DEFAULT =
            new RespSettings(null, null, 10_000, 192L << 20, ReplicationSettings.DEFAULT.requestTimeout());

    public RespSettings {
        if (maxConnections < 1 || maxBufferedBytes < 1) {
            throw new IllegalArgumentException("maxConnections and maxBufferedBytes must be positive, got %d and %d"
                    .formatted(maxConnections, maxBufferedBytes));
        }
    }

    /** Omits the passwords. */
    @Override
    public String toString() {
        return "RespSettings[maxConnections=%d, maxBufferedBytes=%d]".formatted(maxConnections, maxBufferedBytes);
    }
}
