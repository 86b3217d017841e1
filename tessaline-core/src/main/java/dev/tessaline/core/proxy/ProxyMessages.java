package dev.tessaline.core.proxy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls between proxies and nodes. Their formats depend on no frame's feature level. */
public final class ProxyMessages {
    /** A long poll: the node answers once its view differs from the proxy's, or after {@link #MAX_POLL_DURATION}. */
    static final RpcMethod<ViewRequest, ViewReply> GET_VIEW =
            new RpcMethod<>(180, Lane.CONTROL, ViewRequest::decode, ViewReply::decode);

    /** Answers the {@link Measurement} of a view. */
    static final RpcMethod<KeyRateReport, Empty> REPORT_KEY_RATES =
            new RpcMethod<>(182, Lane.CONTROL, KeyRateReport::decode, Empty::decode);

    /** Asks a member, for the status, which proxies follow it. */
    public static final RpcMethod<Empty, ProxyList> LIST_PROXIES =
            new RpcMethod<>(183, Lane.CONTROL, Empty::decode, ProxyList::decode);

    static final Duration MAX_POLL_DURATION = Duration.ofSeconds(1);

    private ProxyMessages() {}

    /** The proxies that follow one node. */
    public record ProxyList(List<ProxyReport> reports) implements Encodable {
        /** Returns each proxy of {@code lists} once, in the order of the names. */
        public static List<ProxyReport> mergeLists(Collection<ProxyList> lists) {
            Set<Long> processIds = new HashSet<>();
            return lists.stream()
                    .flatMap(list -> list.reports.stream())
                    .filter(report -> processIds.add(report.processId()))
                    .sorted(Comparator.comparing(ProxyReport::name))
                    .toList();
        }

        static ProxyList decode(WireReader reader) {
            return new ProxyList(reader.readList(ProxyReport::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeList(reports);
        }
    }

    /** Asks a proxy to count the requests per key for {@code durationMillis}. */
    record Measurement(long id, int durationMillis) implements Encodable {
        static Measurement decode(WireReader reader) {
            return new Measurement(reader.readLong(), reader.readVarInt());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(id);
            writer.writeVarInt(durationMillis);
        }
    }

    /** The core does not interpret {@code rates}. */
    @SuppressWarnings("ArrayRecordComponent") // Reports are never compared.
    record KeyRateReport(long measurementId, byte[] rates) implements Encodable {
        static KeyRateReport decode(WireReader reader) {
            return new KeyRateReport(reader.readLong(), reader.readBytes());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(measurementId);
            writer.writeBytes(rates);
        }
    }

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

    /**
     * What a proxy adopts from its cluster, besides the members.
     *
     * @param clusterName empty if the cluster has none. It is sent from feature level 6, and is null below.
     */
    record ClusterDescription(
            ClusterIdentity identity,
            int featureLevelNumber,
            Duration maxEventTimeLead,
            long keyCount,
            @Nullable String clusterName)
            implements Encodable {
        ClusterDescription {
            clusterName = hasName(featureLevelNumber) ? Objects.requireNonNull(clusterName) : null;
            if (clusterName != null && !clusterName.isEmpty()) {
                Member.checkName("clusterName", clusterName);
            }
        }

        private static boolean hasName(int featureLevelNumber) {
            return featureLevelNumber >= FeatureLevel.LEVEL_6.getNumber();
        }

        static ClusterDescription decode(WireReader reader) {
            ClusterIdentity identity = ClusterIdentity.decode(reader);
            int featureLevelNumber = reader.readByte();
            return new ClusterDescription(
                    identity,
                    featureLevelNumber,
                    Duration.ofMillis(Math.clamp(reader.readVarLong(), 0, EventTimeWrite.MAX_EVENT_TIME_MILLIS)),
                    reader.readVarLong(),
                    hasName(featureLevelNumber) ? reader.readString() : null);
        }

        @Override
        public void encode(WireWriter writer) {
            identity.encode(writer);
            writer.writeByte(featureLevelNumber);
            writer.writeVarLong(maxEventTimeLead.toMillis());
            writer.writeVarLong(keyCount);
            if (clusterName != null) {
                writer.writeString(clusterName);
            }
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
     * @param measurements those that have begun since the previous reply
     */
    record ViewReply(
            ClusterDescription cluster,
            long memberDigest,
            List<Member> members,
            long livenessDigest,
            Liveness liveness,
            List<Measurement> measurements)
            implements Encodable {
        static ViewReply decode(WireReader reader) {
            return new ViewReply(
                    ClusterDescription.decode(reader),
                    reader.readLong(),
                    reader.readList(Member::decode),
                    reader.readLong(),
                    Liveness.decode(reader),
                    reader.readList(Measurement::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            cluster.encode(writer);
            writer.writeLong(memberDigest);
            writer.writeList(members);
            writer.writeLong(livenessDigest);
            liveness.encode(writer);
            writer.writeList(measurements);
        }
    }
}
