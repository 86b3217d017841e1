package dev.tessaline.core.node.context;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.identity.CreationAttempt;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.node.identity.Progress;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ownership.status.OwnershipStatus;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls of this package. Types 1 to 3, 13, 14 and 23 also work between processes that share no cluster. */
public final class NodeMessages {
    /** Exchanges candidates. The reply's stamp tells which process, of which cluster, listens at an address. */
    public static final RpcMethod<Hello, Hello> HELLO = new RpcMethod<>(1, Lane.DATAGRAM, Hello::decode, Hello::decode);

    public static final RpcMethod<Empty, Description> DESCRIBE =
            new RpcMethod<>(2, Lane.CONTROL, Empty::decode, Description::decode);

    /** Asks a blank process to become a founder for no other attempt to create a cluster. */
    public static final RpcMethod<ReservationRequest, Reservation> RESERVE =
            new RpcMethod<>(23, Lane.DATAGRAM, ReservationRequest::decode, Reservation::decode);

    /** Like {@link #RESERVE}, which release 0.7.0 drops. That release sends and answers this one. */
    public static final RpcMethod<ReservationRequest, Reservation> RESERVE_FOR_LEVEL_5 =
            new RpcMethod<>(14, Lane.DATAGRAM, ReservationRequest::decode, Reservation::decode);

    /** Like {@link #RESERVE}, which release 0.6.0 drops. That release sends and answers this one. */
    public static final RpcMethod<ReservationRequest, Reservation> RESERVE_FOR_LEVEL_4 =
            new RpcMethod<>(13, Lane.DATAGRAM, ReservationRequest::decode, Reservation::decode);

    /** Tells a founder the address from which it can fetch the genesis record. */
    public static final RpcMethod<NodeAddress, Empty> INVITE =
            new RpcMethod<>(3, Lane.DATAGRAM, NodeAddress::decode, Empty::decode);

    /** Asks what the receiver has seen of the sender's earlier processes. */
    public static final RpcMethod<Empty, ProgressReply> GET_PROGRESS =
            new RpcMethod<>(4, Lane.DATAGRAM, Empty::decode, ProgressReply::decode);

    public static final RpcMethod<Empty, OwnershipStatus> GET_OWNERSHIP =
            new RpcMethod<>(6, Lane.CONTROL, Empty::decode, OwnershipStatus::decode);

    /** Starts a recovery of ranges; the reply is the part that the receiver rebuilds. */
    public static final RpcMethod<RecoveryRequest, RangeSet> RECOVER =
            new RpcMethod<>(7, Lane.CONTROL, RecoveryRequest::decode, RangeSet::decode);

    /** Asks the sender of {@link #RECOVER} for the ranges that it is requesting now. */
    public static final RpcMethod<Empty, RangeSet> GET_RECOVERY_REQUEST =
            new RpcMethod<>(172, Lane.CONTROL, Empty::decode, RangeSet::decode);

    public static final RpcMethod<HealthRequest, HealthReply> GET_HEALTH =
            new RpcMethod<>(160, Lane.DATAGRAM, HealthRequest::decode, HealthReply::decode);

    /** Asks a member to select the token sets that it should hold if its rack has no vacancy. */
    public static final RpcMethod<Empty, Empty> REBALANCE =
            new RpcMethod<>(170, Lane.DATAGRAM, Empty::decode, Empty::decode);

    /** Asks the member with the given id to leave, because the sender replaces it. */
    public static final RpcMethod<NodeId, Empty> REQUEST_LEAVE =
            new RpcMethod<>(171, Lane.DATAGRAM, NodeId::decode, Empty::decode);

    private NodeMessages() {}

    /** Describes the sender if it is blank. A cluster name that is not set is encoded as no field. */
    public record Hello(@Nullable Candidate candidate, ClusterName clusterName) implements Encodable {
        /** Asks only for the receiver's stamp. The reply has no cluster name, so every release can read it. */
        public static final Hello PROBE = new Hello(null, ClusterName.NONE);

        static Hello decode(WireReader reader) {
            return new Hello(
                    reader.readNullable(Candidate::decode),
                    reader.getRemainingBytes() == 0 ? ClusterName.NONE : ClusterName.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeNullable(candidate);
            if (clusterName.isSet()) {
                clusterName.encode(writer);
            }
        }
    }

    /** {@code ended} is an earlier attempt whose initiator has seen {@code attempt} while blank. */
    public record ReservationRequest(
            CreationAttempt attempt, @Nullable CreationAttempt ended) implements Encodable {
        static ReservationRequest decode(WireReader reader) {
            return new ReservationRequest(CreationAttempt.decode(reader), reader.readNullable(CreationAttempt::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            attempt.encode(writer);
            writer.writeNullable(ended);
        }
    }

    /** The attempt that a process is reserved for, or null if the process is not blank. */
    public record Reservation(@Nullable CreationAttempt holder) implements Encodable {
        static Reservation decode(WireReader reader) {
            return new Reservation(reader.readNullable(CreationAttempt::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeNullable(holder);
        }
    }

    /** The members that a member knows, or the candidates that a blank process knows. Level 1 is encoded as no field. */
    public record Description(@Nullable MemberList memberList, List<Candidate> candidates, FeatureLevel featureLevel)
            implements Encodable {
        static Description decode(WireReader reader) {
            return new Description(
                    reader.readNullable(MemberList::decode),
                    reader.readList(Candidate::decode),
                    reader.getRemainingBytes() == 0 ? FeatureLevel.LEVEL_1 : FeatureLevel.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeNullable(memberList);
            writer.writeList(candidates);
            if (featureLevel != FeatureLevel.LEVEL_1) {
                featureLevel.encode(writer);
            }
        }
    }

    /** The highest progress, and the gossip state, that a peer holds for a node. */
    public record ProgressReply(Progress progress, @Nullable Member member) implements Encodable {
        static ProgressReply decode(WireReader reader) {
            return new ProgressReply(Progress.decode(reader), reader.readNullable(Member::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            progress.encode(writer);
            writer.writeNullable(member);
        }
    }

    /** Passes on the key count of the sender's previous poll, so that every member knows it without polling. */
    public record HealthRequest(long clusterKeyCount) implements Encodable {
        public static final long UNKNOWN_COUNT = -1;

        static HealthRequest decode(WireReader reader) {
            return new HealthRequest(reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(clusterKeyCount);
        }
    }

    /** A member's answer to the status poll. */
    public record HealthReply(StatusSummary summary, int moveCount, HealthReport health) implements Encodable {
        static HealthReply decode(WireReader reader) {
            return new HealthReply(StatusSummary.decode(reader), reader.readVarInt(), HealthReport.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            summary.encode(writer);
            writer.writeVarInt(moveCount);
            health.encode(writer);
        }
    }

    /** A node is {@code settled} if it votes on exactly its target ranges and takes part in no move. */
    public record StatusSummary(long tokenMapDigest, boolean ready, boolean settled, boolean diskWritable)
            implements Encodable {
        static StatusSummary decode(WireReader reader) {
            return new StatusSummary(
                    reader.readLong(), reader.readBoolean(), reader.readBoolean(), reader.readBoolean());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(tokenMapDigest);
            writer.writeBoolean(ready);
            writer.writeBoolean(settled);
            writer.writeBoolean(diskWritable);
        }
    }
}
