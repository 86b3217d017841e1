package dev.tessaline.core.proxy;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The calls between proxies and nodes. Their formats are the same at every feature level. */
public final class ProxyMessages {
    /** A long poll: the node answers once its view differs from the proxy's, or after {@link #MAX_POLL_DURATION}. */
    static final RpcMethod<ViewRequest, ViewReply> GET_VIEW =
            new RpcMethod<>(180, Lane.CONTROL, ViewRequest::decode, ViewReply::decode);

    static final Duration MAX_POLL_DURATION = Duration.ofSeconds(1);

    private ProxyMessages() {}

    /** Has the digests of the last {@link ViewReply} that the proxy has applied, from any node. */
    record ViewRequest(long memberDigest, long livenessDigest, ProxyReport report) implements Encodable {
        static ViewRequest decode(WireReader reader) {
            return new ViewRequest(reader.readLong(), reader.readLong(), ProxyReport.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(memberDigest);
            writer.writeLong(livenessDigest);
            report.encode(writer);
        }
    }

    /** What a proxy adopts from its cluster, besides the members. */
    record ClusterDescription(
            ClusterIdentity identity, int featureLevelNumber, Duration maxEventTimeLead, long keyCount)
            implements Encodable {
        static ClusterDescription decode(WireReader reader) {
            return new ClusterDescription(
                    ClusterIdentity.decode(reader),
                    reader.readByte(),
                    Duration.ofMillis(reader.readVarLong()),
                    reader.readVarLong());
        }

        @Override
        public void encode(WireWriter writer) {
            identity.encode(writer);
            writer.writeByte(featureLevelNumber);
            writer.writeVarLong(maxEventTimeLead.toMillis());
            writer.writeVarLong(keyCount);
        }
    }

    /**
     * The state of the members, as one node sees it.
     *
     * @param isolated whether the node hears no other member, so that the rest is outdated
     * @param slotReports the reports of the members that do not accept their full share
     */
    record Liveness(boolean isolated, Set<NodeId> downIds, Map<NodeId, SlotReport> slotReports) implements Encodable {
        static final Liveness ALL_UP = new Liveness(false, Set.of(), Map.of());

        static Liveness decode(WireReader reader) {
            boolean isolated = reader.readBoolean();
            Set<NodeId> downIds = new HashSet<>(reader.readList(NodeId::decode));
            Map<NodeId, SlotReport> slotReports = new HashMap<>();
            reader.readList(NodeId::decode).forEach(id -> slotReports.put(id, SlotReport.decode(reader)));
            return new Liveness(isolated, downIds, slotReports);
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(isolated);
            writer.writeList(downIds);
            writer.writeList(slotReports.keySet());
            slotReports.values().forEach(report -> report.encode(writer));
        }
    }

    /**
     * A node's view of its cluster.
     *
     * @param members empty if the request had {@code memberDigest}
     * @param measurementDuration if positive, the time for which the proxy is asked to measure its key rates
     */
    record ViewReply(
            ClusterDescription cluster,
            long memberDigest,
            List<Member> members,
            long livenessDigest,
            Liveness liveness,
            Duration measurementDuration)
            implements Encodable {
        static ViewReply decode(WireReader reader) {
            return new ViewReply(
                    ClusterDescription.decode(reader),
                    reader.readLong(),
                    reader.readList(Member::decode),
                    reader.readLong(),
                    Liveness.decode(reader),
                    Duration.ofMillis(reader.readVarInt()));
        }

        @Override
        public void encode(WireWriter writer) {
            cluster.encode(writer);
            writer.writeLong(memberDigest);
            writer.writeList(members);
            writer.writeLong(livenessDigest);
            liveness.encode(writer);
            writer.writeVarInt((int) measurementDuration.toMillis());
        }
    }
}
