package dev.tessaline.server.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * Confirms that a standalone source is current. A replica serves outdated data by default, and reports its link as up for
 * a minute after its primary has fallen silent, so only the primary can tell.
 */
final class RedisReplication {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Replicas can follow each other in a cycle. */
    private static final int MAX_CHAIN_LENGTH = 8;

    private RedisReplication() {}

    /** Waits until {@code server} has every write that its primary has now, and returns the primary's address. */
    static String awaitPrimaryWrites(RedisSource source, RedisConnection server)
            throws IOException, InterruptedException {
        String primary = server.getAddress();
        Map<String, String> primaryInfo = server.fetchInfo("replication");
        if (!isReplica(primaryInfo)) {
            return primary;
        }
        for (int chainLength = 0; isReplica(primaryInfo); chainLength++) {
            primary = primaryInfo.get("master_host") + ":" + primaryInfo.get("master_port");
            if (!isLinkUp(primaryInfo) || chainLength == MAX_CHAIN_LENGTH) {
                throw createStaleError(server, primary, "has no link to it");
            }
            try (var connection = new RedisConnection(source, primary)) {
                primaryInfo = connection.fetchInfo("replication");
            } catch (IOException failure) {
                throw createStaleError(
                        server, primary, "cannot be compared with it (%s)".formatted(failure.getMessage()));
            }
        }
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        while (!hasReached(server.fetchInfo("replication"), primaryInfo)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw createStaleError(
                        server, primary, "still lacks its writes after %d s".formatted(CATCH_UP_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return primary;
    }

    private static boolean isReplica(Map<String, String> info) {
        return "slave".equals(info.get("role"));
    }

    private static boolean isLinkUp(Map<String, String> info) {
        return "up".equals(info.get("master_link_status"));
    }

    private static boolean hasReached(Map<String, String> replicaInfo, Map<String, String> primaryInfo) {
        return isLinkUp(replicaInfo)
                && replicaInfo.getOrDefault("master_replid", "").equals(primaryInfo.get("master_replid"))
                && Long.parseLong(replicaInfo.getOrDefault("slave_repl_offset", "-1"))
                        >= Long.parseLong(primaryInfo.getOrDefault("master_repl_offset", "0"));
    }

    private static IOException createStaleError(RedisConnection replica, String primary, String cause) {
        return new IOException(
                "%s is a replica of %s and %s, so its keys may be missing or outdated; give the primary as --source, or promote the replica if the primary is gone"
                        .formatted(replica.getAddress(), primary, cause));
    }
}
