package dev.tessaline.core.node.admin;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.health.ReplicaProbe;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.status.ReplicaFault;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Decides which of the members that answer a status poll work as replicas. It asks the participants of some ranges for a {@link
 * ReplicaProbe}, and whatever they do not prove is a {@link ReplicaFault}. Confined to the control loop.
 */
final class ReplicaVerifier {
    private static final Duration REPLY_ALLOWANCE = Duration.ofMillis(500);

    private final ControlContext context;
    private final ReplicaProbe localProbe;
    private final Duration probeTimeout;

    ReplicaVerifier(ControlContext context, ReplicaProbe localProbe) {
        this.context = context;
        this.localProbe = localProbe;
        this.probeTimeout = context.settings().protocol().replication().requestTimeout();
    }

    /** Returns whether {@code report} shows a symptom of a fault, which makes its member's ranges worth a probe. */
    boolean hasSymptom(HealthReport report) {
        return isSyncStalled(report)
                || hasUnreachablePeer(report)
                || report.getMeasureOrZero(Measure.QUORUM_FAILURE_COUNT) > 0;
    }

    /** Passes the faults among the members and links of {@code plan} to {@code onComplete}. */
    void findFaults(ProbePlan plan, Lane lane, Consumer<List<ReplicaFault>> onComplete) {
        Map<Member, Set<Member>> peersByMember = plan.getPeersByMember();
        Duration memberInterval = plan.getMemberInterval();
        List<Member> probedMembers = List.copyOf(peersByMember.keySet());
        Map<NodeId, ReplicaProbe.Result> results = new HashMap<>();
        Runnable finish = () -> onComplete.accept(evaluateResults(peersByMember, results));
        if (probedMembers.isEmpty()) {
            finish.run();
            return;
        }
        Set<NodeId> pendingIds = probedMembers.stream().map(Member::id).collect(Collectors.toCollection(HashSet::new));
        Duration duration = memberInterval.multipliedBy(probedMembers.size());
        for (int index = 0; index < probedMembers.size(); index++) {
            Member member = probedMembers.get(index);
            List<NodeId> peerIds = Objects.requireNonNull(peersByMember.get(member)).stream()
                    .map(Member::id)
                    .collect(Collectors.toCollection(ArrayList::new));
            int requestCount = Math.max(1, Math.ceilDiv(peerIds.size(), ReplicaProbe.MAX_PEER_COUNT));
            // The members begin with different peers, so that the connections to each peer are spread too.
            Collections.rotate(peerIds, index % requestCount * ReplicaProbe.MAX_PEER_COUNT);
            List<Optional<ReplicaProbe.Result>> parts = new ArrayList<>();
            Consumer<Optional<ReplicaProbe.Result>> onPart = part -> {
                parts.add(part);
                if (parts.size() == requestCount) {
                    mergeResults(parts).ifPresent(result -> results.put(member.id(), result));
                    pendingIds.remove(member.id());
                    if (pendingIds.isEmpty()) {
                        finish.run();
                    }
                }
            };
            for (int requestIndex = 0; requestIndex < requestCount; requestIndex++) {
                List<NodeId> requestPeerIds = peerIds.stream()
                        .skip((long) requestIndex * ReplicaProbe.MAX_PEER_COUNT)
                        .limit(ReplicaProbe.MAX_PEER_COUNT)
                        .toList();
                Duration delay = duration.multipliedBy(requestIndex)
                        .plus(memberInterval.multipliedBy(index))
                        .dividedBy(requestCount);
                context.getLoop().schedule(delay, () -> probeMember(member, requestPeerIds, lane, onPart));
            }
        }
    }

    /** Passes empty to {@code onResult} if {@code member} does not answer. */
    private void probeMember(
            Member member, List<NodeId> peerIds, Lane lane, Consumer<Optional<ReplicaProbe.Result>> onResult) {
        var request = new ReplicaProbe.Request(context.environment().random().nextLong(), peerIds);
        if (member.id().equals(context.localProcess().getNodeId())) {
            localProbe.runProbe(request, result -> onResult.accept(Optional.of(result)));
        } else {
            context.createPoll(ReplicaProbe.PROBE.withLane(lane), probeTimeout.plus(REPLY_ALLOWANCE))
                    .collectReplies(
                            List.of(member),
                            request,
                            replies -> onResult.accept(Optional.ofNullable(replies.get(member.id()))));
        }
    }

    /** Returns empty unless the member has answered every request. */
    private static Optional<ReplicaProbe.Result> mergeResults(List<Optional<ReplicaProbe.Result>> parts) {
        List<ReplicaProbe.Result> answers =
                parts.stream().flatMap(Optional::stream).toList();
        return answers.size() < parts.size()
                ? Optional.empty()
                : Optional.of(new ReplicaProbe.Result(
                        answers.stream().allMatch(ReplicaProbe.Result::writeDurable),
                        answers.stream()
                                .flatMap(answer -> answer.reachedPeers().stream())
                                .toList()));
    }

    private List<ReplicaFault> evaluateResults(
            Map<Member, Set<Member>> peersByMember, Map<NodeId, ReplicaProbe.Result> results) {
        List<ReplicaFault> faults = new ArrayList<>();
        peersByMember.forEach((member, peers) -> {
            ReplicaProbe.Result result = results.get(member.id());
            if (result == null) {
                faults.add(new ReplicaFault(member, null, member.name() + " did not answer the probe"));
            } else if (!result.writeDurable()) {
                faults.add(new ReplicaFault(
                        member,
                        null,
                        "the disk of %s completed no write within %d ms"
                                .formatted(member.name(), probeTimeout.toMillis())));
            } else {
                Set<NodeId> reachedIds = Set.copyOf(result.reachedPeers());
                for (Member peer : peers) {
                    if (!reachedIds.contains(peer.id())) {
                        faults.add(new ReplicaFault(
                                member, peer, "%s does not reach %s over TCP".formatted(member.name(), peer.name())));
                    }
                }
            }
        });
        return faults;
    }

    private boolean isSyncStalled(HealthReport report) {
        return report.getMeasureOrZero(Measure.SYNC_MICROS) >= TimeUnit.MICROSECONDS.convert(probeTimeout);
    }

    private static boolean hasUnreachablePeer(HealthReport report) {
        return report.problems().stream().anyMatch(problem -> problem.kind() == ProblemKind.NODE_UNREACHABLE);
    }
}
