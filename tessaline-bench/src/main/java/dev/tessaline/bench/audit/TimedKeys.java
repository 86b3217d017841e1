package dev.tessaline.bench.audit;

import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Keys whose answers differ unless the node that serves them knows the true time to within {@link #TOLERANCE}. */
final class TimedKeys {
    /** Cluster time accepts clock readings with a round trip of up to this length. */
    static final Duration TOLERANCE = Duration.ofSeconds(1);

    private static final int KEY_COUNT = 100;
    private static final List<Duration> EXCESSIVE_LEADS = List.of(Duration.ofSeconds(310), Duration.ofHours(23));

    private final Recording recording;
    private final NodeAddress address;
    private final Traffic throughNode;
    private final Traffic throughPeer;

    /** Each key is written through one of {@code node} and {@code peer}, and then used through the other. */
    TimedKeys(Recording recording, NodeProcess node, NodeProcess peer) {
        this.recording = recording;
        this.address = node.getAddress();
        this.throughNode = new Traffic(recording, () -> List.of(node.getAddress()));
        this.throughPeer = new Traffic(recording, () -> List.of(peer.getAddress()));
    }

    void sendCommands() throws IOException, InterruptedException {
        sendReportsAroundWrites(throughNode, throughPeer);
        sendReportsAroundWrites(throughPeer, throughNode);
        sendExpiringWrites(throughNode, throughPeer);
        sendExpiringWrites(throughPeer, throughNode);
        sendFutureReports();
    }

    private void sendReportsAroundWrites(Traffic writer, Traffic reporter) throws IOException, InterruptedException {
        List<String> keys = createKeys();
        long earlierMillis = getTimeMillisAfter(TOLERANCE.negated());
        writer.runBatches(keys, key -> CommandMix.createSet(List.of(key)));
        reporter.runBatches(
                keys, key -> DataCommand.createOutdatedReport(key, CommandMix.createUniqueValue(), earlierMillis));
        reporter.readKeys(keys);
        sendCurrentReports(reporter, keys);
    }

    private void sendExpiringWrites(Traffic writer, Traffic reader) throws IOException, InterruptedException {
        List<String> lastingKeys = createKeys();
        writer.runBatches(lastingKeys, key -> {
            byte[] value = CommandMix.createUniqueValue();
            return createRelativeSet(key, value, Duration.ofHours(1), Access.computeDigest(value));
        });
        // These are recorded as deletes, because no read precedes their expiry.
        List<String> expiredKeys = createKeys();
        writer.runBatches(
                expiredKeys,
                key -> createRelativeSet(key, CommandMix.createUniqueValue(), Duration.ofMillis(100), Access.ABSENT));
        Thread.sleep(TOLERANCE.plusMillis(100));
        reader.readKeys(lastingKeys);
        reader.readKeys(expiredKeys);
    }

    /** The future reports are not recorded, so any effect of one is a violation too. */
    private void sendFutureReports() throws IOException, InterruptedException {
        List<String> keys = createKeys().subList(0, 1);
        try (BlockingConnection connection = new BlockingConnection(address)) {
            for (Duration lead : EXCESSIVE_LEADS) {
                connection.writeCommand("SETNEWER", List.of(keys.getFirst(), getTimeMillisAfter(lead), "future"));
                Object reply = connection.readReply();
                if (!new BlockingConnection.ErrorReply("ERR").equals(reply)) {
                    recording.addViolation("%s answered %s to a report %s ahead".formatted(address, reply, lead));
                }
            }
        }
        throughNode.runBatches(keys, key -> DataCommand.createDelete(List.of(key)));
        sendCurrentReports(throughNode, keys);
    }

    private void sendCurrentReports(Traffic reporter, List<String> keys) throws IOException, InterruptedException {
        reporter.runBatches(
                keys,
                key -> DataCommand.createReport(key, CommandMix.createUniqueValue(), getTimeMillisAfter(TOLERANCE)));
        reporter.readKeys(keys);
    }

    private static DataCommand createRelativeSet(String key, byte[] value, Duration timeToLive, long expectedDigest) {
        return new DataCommand(
                "SET",
                List.of(key, value, "PX", timeToLive.toMillis()),
                List.of(Access.createWrite(key, expectedDigest)));
    }

    private long getTimeMillisAfter(Duration delay) {
        return recording.getTimeMicros() / 1000 + delay.toMillis();
    }

    private List<String> createKeys() {
        return Stream.generate(() -> "audit:timed:" + recording.createId())
                .limit(KEY_COUNT)
                .toList();
    }
}
