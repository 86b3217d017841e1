package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeMessages.Hello;
import dev.tessaline.core.node.context.NodeMessages.ProgressReply;
import dev.tessaline.core.node.identity.PeerProgressTable;
import dev.tessaline.core.node.identity.Progress;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks members what they have seen of this node's other processes, and answers that question for them, even while
 * this process is still starting. Confined to the control loop.
 */
final class PredecessorCheck {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration HELLO_TIMEOUT = Duration.ofMillis(500);
    private static final int HELLO_ATTEMPT_COUNT = 8;
    private static final int MAX_REPLICA_COUNT = 8;
    private static final int MAX_PEER_COUNT = 20;
    private static final Comparator<Member> BY_DEPARTURE =
            Comparator.comparing(member -> member.state().isDeparted());

    private final ControlContext context;
    private final ClusterView view;

    /**
     * What the reachable members know.
     *
     * @param member the latest state of the node
     * @param progress the highest progress of any of its processes
     * @param departureKnown whether a peer knows that the node has departed
     * @param formerAddresses the addresses, other than the local one, that this node or a peer holds for the node
     * @param answered whether any member has answered
     */
    record Findings(
            Member member,
            Progress progress,
            boolean departureKnown,
            List<NodeAddress> formerAddresses,
            boolean answered) {}

    PredecessorCheck(ControlContext context, PeerProgressTable peerProgress, ClusterView view) {
        this.context = context;
        this.view = view;
        context.rpc()
                .register(
                        NodeMessages.GET_PROGRESS,
                        (sender, _, reply) -> reply.accept(new ProgressReply(
                                peerProgress.getProgress(sender.getNodeId()), view.getMember(sender.getNodeId()))));
    }

    /**
     * Returns whether {@code member} has a later state than {@code other}. A start from an old disk gives an old state a high generation, so
     * the version decides if both are continuous.
     */
    boolean isLater(Member member, Member other) {
        Comparator<Member> recency = member.hasContinuousVersion() && other.hasContinuousVersion()
                ? BY_DEPARTURE.thenComparingLong(Member::version).thenComparingLong(Member::generation)
                : BY_DEPARTURE.thenComparingLong(Member::generation).thenComparingLong(Member::version);
        return recency.compare(member, other) > 0;
    }

    /** Returns {@code first} unless {@code second} is later. */
    Member selectLatest(Member first, Member second) {
        return isLater(second, first) ? second : first;
    }

    /**
     * Asks {@code members} about this node, whose latest known state is {@code known}. If another process answers as the
     * node, its address and the findings go to {@code onRunningElsewhere}; otherwise the findings go to {@code onComplete}.
     */
    void run(
            List<Member> members,
            Member known,
            Consumer<Findings> onComplete,
            BiConsumer<NodeAddress, Findings> onRunningElsewhere) {
        List<Member> peers = selectPeers(members, known);
        // Seeds are the only way to reach members whose addresses have changed.
        List<ProgressReply> reports = new ArrayList<>();
        for (NodeAddress seed : context.settings().seeds()) {
            context.rpc().call(NodeMessages.GET_PROGRESS, seed, Empty.INSTANCE, POLL_TIMEOUT, (stamp, report) -> {
                if (!stamp.nodeId().equals(known.id())) {
                    reports.add(report);
                }
            });
        }
        context.createPoll(NodeMessages.GET_PROGRESS, POLL_TIMEOUT).collectReplies(peers, Empty.INSTANCE, replies -> {
            reports.addAll(replies.values());
            Findings findings = combineReports(known, reports);
            probeAddresses(
                    findings.formerAddresses(),
                    () -> onComplete.accept(findings),
                    address -> onRunningElsewhere.accept(address, findings));
        });
    }

    /**
     * Selects the members that heard from {@code local} last: the other replicas of its ranges, and its successors in id order, among
     * which are its observers. Asking all would take an exchange per pair when a whole cluster starts. A stale directory that none of
     * them exposes is still unproved.
     */
    private List<Member> selectPeers(List<Member> members, Member local) {
        TokenMap tokenMap = view.getTokenMap();
        Set<NodeId> replicaIds = tokenMap.getTokenRanges(local.id()).getRanges().stream()
                .flatMap(range -> IntStream.range(0, Member.RACK_COUNT)
                        .filter(rack -> rack != local.rack() && tokenMap.getNodeCount(rack) > 0)
                        .mapToObj(rack -> tokenMap.getTarget(range.last(), rack)))
                .distinct()
                .limit(MAX_REPLICA_COUNT)
                .collect(Collectors.toSet());
        return members.stream()
                .filter(member -> !member.state().isDeparted() && !member.id().equals(local.id()))
                .sorted(Comparator.comparingInt(member ->
                        replicaIds.contains(member.id()) ? 0 : member.id().compareTo(local.id()) > 0 ? 1 : 2))
                .limit(MAX_PEER_COUNT)
                .toList();
    }

    private Findings combineReports(Member known, Collection<ProgressReply> reports) {
        List<Member> reported = reports.stream()
                .flatMap(report -> Stream.ofNullable(report.member()))
                .toList();
        Member latest = reported.stream().reduce(known, this::selectLatest);
        long generation = reported.stream().mapToLong(Member::generation).reduce(known.generation(), Math::max);
        return new Findings(
                latest,
                reports.stream().map(ProgressReply::progress).reduce(new Progress(generation, 0), Progress::max),
                reported.stream().anyMatch(member -> member.state().isDeparted()),
                Stream.concat(Stream.of(latest), reported.stream())
                        .map(Member::address)
                        .filter(address -> !address.equals(context.settings().address()))
                        .distinct()
                        .toList(),
                !reports.isEmpty());
    }

    private void probeAddresses(List<NodeAddress> addresses, Runnable onAbsent, Consumer<NodeAddress> onRunning) {
        if (addresses.isEmpty()) {
            onAbsent.run();
        } else {
            probeAddress(
                    addresses.getFirst(),
                    HELLO_ATTEMPT_COUNT,
                    () -> probeAddresses(addresses.subList(1, addresses.size()), onAbsent, onRunning),
                    onRunning);
        }
    }

    private void probeAddress(
            NodeAddress address, int attemptCount, Runnable onAbsent, Consumer<NodeAddress> onRunning) {
        if (attemptCount == 0) {
            onAbsent.run();
            return;
        }
        LocalProcess local = context.localProcess();
        context.rpc()
                .call(
                        NodeMessages.HELLO,
                        address,
                        Hello.PROBE,
                        HELLO_TIMEOUT,
                        (stamp, _) -> {
                            if (stamp.nodeId().equals(local.getNodeId()) && stamp.processId() != local.getProcessId()) {
                                onRunning.accept(address);
                            } else {
                                onAbsent.run();
                            }
                        },
                        () -> probeAddress(address, attemptCount - 1, onAbsent, onRunning));
    }
}
