package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.identity.ProcessRank;
import dev.tessaline.core.node.identity.ProcessRank.Authority;
import dev.tessaline.core.ownership.OwnershipService;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.RangeSet;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Stops one of two running processes of this node, such as an original and its clone after a partition heals. They exchange
 * their {@link ProcessRank}s, and the lower one stops. It does so only on the reply to a call of its own, so a delayed
 * message of a process that has ended stops nobody. Confined to the control loop.
 */
final class DuplicateResolver {
    private static final RpcMethod<ProcessRank, ProcessRank> COMPARE_RANKS =
            new RpcMethod<>(9, Lane.DATAGRAM, ProcessRank::decode, ProcessRank::decode);
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

    private final ControlContext context;
    private final OwnershipService ownership;
    private final ClusterView view;
    private final Member local;
    private final Consumer<String> onOutranked;

    /** Whether this process has had all ranges of its tokens. It stays true when a clone supersedes it on some. */
    private boolean complete;

    /**
     * @param local the state with which this process started
     * @param onOutranked stops this process with a message for the operator
     */
    DuplicateResolver(ControlContext context, NodeServices services, Member local, Consumer<String> onOutranked) {
        this.context = context;
        this.ownership = services.getOwnership();
        this.view = services.getMembership();
        this.local = local;
        this.onOutranked = onOutranked;
        services.getPublishedRanges().addListener(this::updateCompleteness);
        context.rpc().register(COMPARE_RANKS, (_, otherRank, reply) -> {
            ProcessRank localRank = createRank();
            reply.accept(localRank);
            if (otherRank.isAbove(localRank)) {
                compareRanks(otherRank.address(), () -> {});
            }
        });
    }

    /** Asks for the rank of the process at {@code address}, on behalf of a process that has not started. Silence counts as incomplete. */
    static void checkOtherProcess(
            ControlContext context, NodeAddress address, Runnable onComplete, Runnable onIncomplete) {
        ProcessRank lowestRank = new ProcessRank(
                Authority.NONE,
                0,
                context.localProcess().getProcessId(),
                context.settings().address());
        context.rpc()
                .call(
                        COMPARE_RANKS,
                        address,
                        lowestRank,
                        CALL_TIMEOUT,
                        (_, rank) -> (rank.authority().isComplete() ? onComplete : onIncomplete).run(),
                        onIncomplete);
    }

    /** Stops this process if the one at {@code address} outranks it, and otherwise runs {@code onStaying}. */
    void compareRanks(NodeAddress address, Runnable onStaying) {
        context.rpc()
                .call(
                        COMPARE_RANKS,
                        address,
                        createRank(),
                        CALL_TIMEOUT,
                        (stamp, otherRank) -> {
                            boolean duplicate =
                                    stamp.nodeId().equals(local.id()) && stamp.processId() != local.processId();
                            if (duplicate && otherRank.isAbove(createRank())) {
                                onOutranked.accept(
                                        "node %s also runs at %s, and that process stays; do not start this copy of its data directory again, and keep it until every range has three replicas"
                                                .formatted(local.name(), address));
                            } else {
                                onStaying.run();
                            }
                        },
                        onStaying);
    }

    private ProcessRank createRank() {
        return new ProcessRank(getAuthority(), local.generation(), local.processId(), local.address());
    }

    /** A process without tokens, such as a spare, has none of the ranges of those that it takes later. */
    private void updateCompleteness() {
        RangeSet ranges = view.getTokenMap().getTokenRanges(local.id());
        complete =
                !ranges.isEmpty() && (complete || ownership.findProvedRanges().containsAll(ranges));
    }

    private Authority getAuthority() {
        boolean voting = !ownership.getStatus().votingRanges().isEmpty();
        if (!voting && ownership.findProvedRanges().isEmpty()) {
            return Authority.NONE;
        }
        updateCompleteness();
        if (!complete && !view.getTokenMap().getTokenRanges(local.id()).isEmpty()) {
            return Authority.PARTIAL_OWNER;
        }
        return voting ? Authority.VOTING_OWNER : Authority.PROVED_OWNER;
    }
}
