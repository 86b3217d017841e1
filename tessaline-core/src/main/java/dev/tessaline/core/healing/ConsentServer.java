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
import java.util.stream.IntStream;

/**
 * Answers whether a member may be excluded. A witness consents for the ranges on which it votes, and a node of the
 * subject's rack for those that would spread to it. Consent protects availability and saves transfers; no write depends
 * on it. Confined to the control loop.
 */
final class ConsentServer {
    static final RpcMethod<Request, Reply> REQUEST_CONSENT =
            new RpcMethod<>(175, Lane.CONTROL, Request::decode, Reply::decode);

    /** Covers the time until gossip shows the exclusion, which then prevents consent for other racks. */
    private static final Duration CONSENT_LIFETIME = Duration.ofSeconds(30);

    private static final double MAX_DISK_USAGE = 0.8;

    private final HealingContext context;
    private final HealingPolicy policy;
    private final PublishedRanges publishedRanges;
    private final LocalHealth health;
    private final Map<NodeId, Consent> consentsBySubject = new HashMap<>();

    /** {@code spread} says that no spare takes the tokens of the subject. */
    record Request(NodeId subjectId, boolean spread) implements Encodable {
        static Request decode(WireReader reader) {
            return new Request(NodeId.decode(reader), reader.readBoolean());
        }

        @Override
        public void encode(WireWriter writer) {
            subjectId.encode(writer);
            writer.writeBoolean(spread);
        }
    }

    /** The ranges for which a member consents. If it refuses, they are empty and {@code refusal} is a clause that says why. */
    record Reply(RangeSet ranges, String refusal) implements Encodable {
        static Reply refuse(String refusal) {
            return new Reply(RangeSet.EMPTY, refusal);
        }

        static Reply decode(WireReader reader) {
            return new Reply(RangeSet.decode(reader), reader.readString());
        }

        @Override
        public void encode(WireWriter writer) {
            ranges.encode(writer);
            writer.writeString(refusal);
        }
    }

    private record Consent(int rack, RangeSet ranges, long timeNanos) {}

    ConsentServer(HealingContext context, HealingPolicy policy, PublishedRanges publishedRanges, LocalHealth health) {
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
                        && !findSharedRanges(member).isEmpty());
    }

    private Reply answerRequest(Request request) {
        Member subject = context.membership().getMember(request.subjectId);
        if (subject == null || !subject.isActive() || context.membership().isUp(subject.id())) {
            return Reply.refuse("the node is not DOWN in its view");
        }
        HealingWait obstacle = policy.findObstacle(subject);
        if (obstacle != null) {
            return Reply.refuse(obstacle.describe());
        }
        return subject.rack() == context.getLocalMember().rack()
                ? answerAsReceiver(subject)
                : answerAsWitness(subject, request.spread);
    }

    private Reply answerAsWitness(Member subject, boolean spread) {
        RangeSet ranges = findSharedRanges(subject);
        if (ranges.isEmpty()) {
            return Reply.refuse("it does not vote on the node's ranges");
        }
        if (policy.computeRemainingDelay(subject, spread, context.peers().getUnreachableDuration(subject.id()))
                .isPositive()) {
            return Reply.refuse("it has not itself failed to reach the node for the whole delay");
        }
        if (isOtherRackHealing(subject.rack(), ranges)) {
            return Reply.refuse("another replica of the node's ranges is being rebuilt");
        }
        consentsBySubject.put(subject.id(), new Consent(subject.rack(), ranges, context.getTimeNanos()));
        return new Reply(ranges, "");
    }

    private RangeSet findSharedRanges(Member subject) {
        return policy.findRanges(subject).intersect(publishedRanges.getVotingRanges());
    }

    private boolean isOtherRackHealing(int subjectRack, RangeSet ranges) {
        consentsBySubject
                .values()
                .removeIf(consent -> context.getTimeNanos() - consent.timeNanos > CONSENT_LIFETIME.toNanos());
        return consentsBySubject.values().stream()
                        .anyMatch(consent -> consent.rack != subjectRack
                                && !consent.ranges.intersect(ranges).isEmpty())
                || !publishedRanges
                        .getSnapshot()
                        .findRanges(state -> IntStream.range(0, Member.RACK_COUNT)
                                .anyMatch(rack -> rack != subjectRack && isBeingReplaced(state.descriptor(), rack)))
                        .intersect(ranges)
                        .isEmpty();
    }

    private boolean isBeingReplaced(RangeDescriptor descriptor, int rack) {
        Member owner = context.membership().getMember(descriptor.getEntry(rack).owner());
        return descriptor.isFenced(rack) || (owner != null && owner.state().isStandby());
    }

    /** Estimates the size of the new ranges from that of the present ones. */
    private Reply answerAsReceiver(Member subject) {
        RangeSet targetRanges = policy.createSpreadMap(subject)
                .getTargetRanges(context.localProcess().getNodeId());
        RangeSet heldRanges = publishedRanges.getVotingRanges();
        HealthReport report = health.createReport();
        long sizeBytes = report.getMeasureOrZero(Measure.DISK_SIZE_BYTES);
        if (sizeBytes == 0) {
            return Reply.refuse("the size of its disk is unknown");
        }
        double incomingBytes = heldRanges.isEmpty()
                ? 0
                : report.getMeasureOrZero(Measure.STORED_BYTES)
                        * targetRanges.subtract(heldRanges).getRingFraction()
                        / heldRanges.getRingFraction();
        double usage = (sizeBytes - report.getMeasureOrZero(Measure.DISK_FREE_BYTES) + incomingBytes) / sizeBytes;
        return usage < MAX_DISK_USAGE
                ? new Reply(targetRanges.intersect(policy.findRanges(subject)), "")
                : Reply.refuse("its disk would be %d%% full, and the limit is %d%%"
                        .formatted(Math.round(100 * usage), Math.round(100 * MAX_DISK_USAGE)));
    }
}
