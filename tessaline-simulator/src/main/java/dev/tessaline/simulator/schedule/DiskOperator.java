package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.stream.Stream;

/** An operator who runs {@code confirm-disk}, and never for a disk that was restored or cloned. */
final class DiskOperator {
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(8);

    private final FaultContext context;
    private final DamageLimit limit;

    DiskOperator(FaultContext context, DamageLimit limit) {
        this.context = context;
        this.limit = limit;
    }

    /** Confirms the disk of {@code node} through a random member, and returns whether it did. */
    boolean confirmDisk(SimulatedNode node) {
        return node.isMember()
                && confirmDiskThrough(node, context.random.drawElement(context.nodes.getRunningMembers()));
    }

    boolean confirmDiskThrough(SimulatedNode node, SimulatedNode contact) {
        if (!node.isMember() || node.getDisk().isRestored()) {
            return false;
        }
        Member known = contact.getView().getMember(node.getId());
        return known != null
                && !known.state().isDeparted()
                && known.processId() == node.getProcessId()
                && context.tryCommand(
                        contact,
                        "confirm-disk " + node,
                        admin -> admin.confirmDisk(known.name(), Callback.of(_ -> {}, _ -> {})));
    }

    /** From now on runs the commands that the status asks for. Reboots alone must need none once all nodes are up. */
    void superviseDisks() {
        if (limit.hasDamagedAnyRack()) {
            context.nodes.getRunningMembers().stream()
                    .filter(DiskOperator::hasNonVotingRange)
                    .forEach(this::confirmIfAdvised);
            context.scheduler.schedule(SUPERVISION_INTERVAL, this::superviseDisks);
        }
    }

    private static boolean hasNonVotingRange(SimulatedNode node) {
        return !node.getStates()
                .findRanges(state -> state.role() == Role.OWNER && !state.voting())
                .isEmpty();
    }

    private void confirmIfAdvised(SimulatedNode node) {
        String command = "tessaline confirm-disk %s --host %s"
                .formatted(node.getMemberName(), node.getHost().getAddress());
        node.getAdmin().getStatus(status -> {
            if (status.nodes().stream()
                    .flatMap(member -> Stream.ofNullable(member.report()))
                    .flatMap(report -> report.moves().stream())
                    .anyMatch(move -> move.cause().contains(command))) {
                confirmDiskThrough(node, node);
            }
        });
    }
}
