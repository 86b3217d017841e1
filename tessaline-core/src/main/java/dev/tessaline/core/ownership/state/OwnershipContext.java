package dev.tessaline.core.ownership.state;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.persistence.ProcessChain;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ownership.status.OwnershipEvents;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.time.BootClockCheck;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The identity of the local process and the services that all ownership procedures use.
 *
 * @param relocated whether an earlier process of this node had another address, and so may still be running
 * @param startedStale whether this process started on a blank, corrupt or outdated data directory
 */
public record OwnershipContext(
        OwnershipSettings settings,
        Environment environment,
        ClusterView clusterView,
        OwnershipEvents events,
        StoreMonitor store,
        BootClockCheck bootClock,
        RollbackEvidence rollbackEvidence,
        LocalProcess localProcess,
        ProcessRef process,
        ProcessChain processChain,
        int rack,
        boolean relocated,
        boolean startedStale,
        long startNanos) {
    /** Returns the time since the service started, which is never negative. */
    public long getUptimeNanos() {
        return environment.clock().getTimeNanos() - startNanos;
    }

    public boolean isLocal(NodeId id) {
        return process.node().equals(id);
    }

    public boolean isDeparted(NodeId id) {
        Member member = clusterView.getMember(id);
        return member != null && member.state().isDeparted();
    }

    /**
     * Returns whether {@code id} is a member of another rack than {@code expectedRack}. Release 0.3.0 gave one id to nodes
     * that joined two racks under one name. For the rack whose member record lost, that id counts as departed.
     */
    public boolean isInOtherRack(NodeId id, int expectedRack) {
        Member member = clusterView.getMember(id);
        return member != null && member.rack() != expectedRack;
    }

    /** Returns the member if it is another node that has not departed, whatever its liveness. */
    public @Nullable Member findPeer(NodeId id) {
        Member member = clusterView.getMember(id);
        return member == null || member.state().isDeparted() || isLocal(id) ? null : member;
    }

    /** Returns the command with which an operator confirms the data directory of this process. */
    public String formatConfirmCommand() {
        Member local = Objects.requireNonNull(clusterView.getMember(process.node()));
        return "tessaline confirm-disk %s --host %s".formatted(local.name(), local.address());
    }

    public List<Integer> getWitnessRacks() {
        return List.of((rack + 1) % Member.RACK_COUNT, (rack + 2) % Member.RACK_COUNT);
    }
}
