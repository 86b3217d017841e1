package dev.tessaline.core.healing;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Answers whether a member may be excluded or removed. A witness consents for the ranges on which it votes or has finished the transfers of a takeover, and a node of the
 * subject's rack for those that would spread to it. Consent to an exclusion protects availability and saves transfers; no write depends
 * on it. Confined to the control loop.
 */
final class ConsentServer {
    static final RpcMethod<Request, Reply> REQUEST_CONSENT =
            new RpcMethod<>(175, Lane.CONTROL, Request::decode, Reply::decode);

    /** Covers the time until gossip shows the exclusion. Other racks then lack a witness until the successor votes. */
    private static final Duration CONSENT_LIFETIME = Duration.ofSeconds(30);

    static final int MAX_DISK_USAGE_PERCENT = 80;

    static final String ALREADY_EXCLUDED_REFUSAL = "the node is already excluded in its view";
    static final String NO_SHARED_RANGE_REFUSAL = "it does not vote on the node's ranges";

    private final HealingContext context;
    private final HealingPolicy policy;
    private final PublishedRanges publishedRanges;
    private final Supplier<RangeSet> openingRanges;
    private final LocalHealth health;
    private final Map<NodeId, Consent> consentsBySubject = new HashMap<>();

    /** What the initiator would do with the subject. */
    enum Action {
        /** Exclude it in favour of a spare. */
        REPLACE,
        /** Exclude it, although no spare takes its tokens. */
        SPREAD,
        /** Remove it for good. It has no tokens. */
        REMOVE,
        /** The same while its rack lacks an owner; see {@link WitnessRemover}. Since feature level 6. */
        REMOVE_WITNESS
    }

    record Request(NodeId subjectId, Action action) implements Encodable {
        static Request decode(WireReader reader) {
            return new Request(NodeId.decode(reader), reader.readEnum(Action.values()));
        }

        @Override
        public void encode(WireWriter writer) {
            subjectId.encode(writer);
            writer.writeEnum(action);
        }
    }

    /**
     * A member's decision.
     *
     * @param ranges the ranges for which it consents
     * @param refusal a clause that says why it consents for none, or else empty
     * @param ringBytes a size of one copy of all keys: a witness's estimate, or the largest for which a receiver has room
     */
    record Reply(RangeSet ranges, String refusal, long ringBytes) implements Encodable {
        static Reply refuse(String refusal) {
            return new Reply(RangeSet.EMPTY, refusal, 0);
        }

        static Reply decode(WireReader reader) {
            return new Reply(RangeSet.decode(reader), reader.readString(), reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            ranges.encode(writer);
            writer.writeString(refusal);
            writer.writeLong(ringBytes);
        }
    }

    private record Consent(int rack, RangeSet ranges, long timeNanos) {}

    ConsentServer(
            HealingContext context,
            HealingPolicy policy,
            PublishedRanges publishedRanges,
            Supplier<RangeSet> openingRanges,
            LocalHealth health) {
        this.openingRanges = openingRanges;
        this.context = context;
        this.policy = policy;
        this.publishedRanges = publishedRanges;
        this.health = health;
    }

    void start() {
        context.rpc().register(REQUEST_CONSENT, (_, request, reply) -> reply.accept(answerRequest(request)));
        context.peers()
                .watchPeers(member -> member.isActive()
                        && !policy.isSuspended()
                        && member.rack() != context.getLocalMember().rack()
                        && (!findSharedRanges(member).isEmpty() || isReceivingRangesOf(member)));
    }

    private Reply answerRequest(Request request) {
        Member subject = context.membership().getMember(request.subjectId);
        if (subject != null && (request.action == Action.REMOVE || request.action == Action.REMOVE_WITNESS)) {
            return answerRemoval(subject, request.action);
        }
        if (subject != null && subject.state().isStandby()) {
            return Reply.refuse(ALREADY_EXCLUDED_REFUSAL);
        }
        if (subject == null || !policy.isSubject(subject)) {
            return Reply.refuse("the node is not DOWN in its view");
        }
        HealingWait obstacle = policy.findObstacle(subject);
        if (obstacle != null) {
            return Reply.refuse(obstacle.describe());
        }
        return subject.rack() == context.getLocalMember().rack()
                ? answerAsReceiver(subject)
                : answerAsWitness(subject, request.action == Action.SPREAD);
    }

    private Reply answerRemoval(Member subject, Action action) {
        if (!policy.isRemovable(subject)) {
            return Reply.refuse("the node is UP or has tokens in its view, or healing is suspended");
        }
        if (action == Action.REMOVE_WITNESS) {
            int localRack = context.getLocalMember().rack();
            RangeSet votingRanges = publishedRanges
                    .getSnapshot()
                    .findRanges(state -> state.voting() && !state.descriptor().isFenced(localRack));
            return new Reply(votingRanges.union(openingRanges.get()), "", 0);
        }
        RangeSet ranges = publishedRanges
                .getSnapshot()
                .findRanges(state -> state.voting() && isSettledWithout(state.descriptor(), subject.id()));
        return new Reply(ranges, "", 0);
    }

    private static boolean isSettledWithout(RangeDescriptor descriptor, NodeId id) {
        return descriptor.claims().isEmpty()
                && descriptor.entries().stream()
                        .noneMatch(entry -> entry.owner().equals(id)
                                || (entry.pending() != null
                                        && entry.pending().node().equals(id)));
    }

    private Reply answerAsWitness(Member subject, boolean spread) {
        RangeSet ranges = findSharedRanges(subject);
        if (ranges.isEmpty()) {
            return Reply.refuse(NO_SHARED_RANGE_REFUSAL);
        }
        if (policy.computeRemainingDelay(subject, spread, context.peers().getUnreachableDuration(subject.id()))
                .isPositive()) {
            return Reply.refuse("it has not itself failed to reach the node for the whole delay");
        }
        if (isOtherRackHealing(subject.rack(), ranges)) {
            return Reply.refuse("another replica of the node's ranges is being rebuilt");
        }
        consentsBySubject.put(subject.id(), new Consent(subject.rack(), ranges, context.getTimeNanos()));
        long storedBytes = health.createReport().getMeasureOrZero(Measure.STORED_BYTES);
        return new Reply(ranges, "", (long) (storedBytes / findCompleteRanges().getRingFraction()));
    }

    private RangeSet findSharedRanges(Member subject) {
        return policy.findRanges(subject).intersect(findCompleteRanges());
    }

    private RangeSet findCompleteRanges() {
        return publishedRanges.getVotingRanges().union(openingRanges.get());
    }

    /** Otherwise the delay would begin anew when this node first votes on a range of {@code member}. */
    private boolean isReceivingRangesOf(Member member) {
        return policy.findRanges(member)
                .intersects(context.membership()
                        .getTokenMap()
                        .getTargetRanges(context.localProcess().getNodeId()));
    }

    private boolean isOtherRackHealing(int subjectRack, RangeSet ranges) {
        consentsBySubject
                .entrySet()
                .removeIf(entry -> context.getTimeNanos() - entry.getValue().timeNanos > CONSENT_LIFETIME.toNanos()
                        || !Objects.requireNonNull(context.membership().getMember(entry.getKey()))
                                .isActive());
        return consentsBySubject.values().stream()
                        .anyMatch(consent -> consent.rack != subjectRack
                                && !consent.ranges.intersect(ranges).isEmpty())
                || !publishedRanges
                        .getSnapshot()
                        .findRanges(state -> IntStream.range(0, Member.RACK_COUNT)
                                .anyMatch(rack -> rack != subjectRack
                                        && state.descriptor().isFenced(rack)))
                        .intersect(ranges)
                        .isEmpty();
    }

    private Reply answerAsReceiver(Member subject) {
        RangeSet targetRanges = policy.createSpreadMap(subject)
                .getTargetRanges(context.localProcess().getNodeId());
        HealthReport report = health.createReport();
        long sizeBytes = report.getMeasureOrZero(Measure.DISK_SIZE_BYTES);
        if (sizeBytes == 0) {
            return Reply.refuse("the size of its disk is unknown");
        }
        double usableBytes =
                report.getMeasureOrZero(Measure.DISK_FREE_BYTES) - sizeBytes * (1 - MAX_DISK_USAGE_PERCENT / 100.0);
        RangeSet incomingRanges = targetRanges.subtract(publishedRanges.getVotingRanges());
        return new Reply(
                targetRanges.intersect(policy.findRanges(subject)),
                "",
                incomingRanges.isEmpty() ? Long.MAX_VALUE : (long) (usableBytes / incomingRanges.getRingFraction()));
    }
}
