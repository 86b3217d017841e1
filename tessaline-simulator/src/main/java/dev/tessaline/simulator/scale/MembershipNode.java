package dev.tessaline.simulator.scale;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A simulated host that runs a {@link MembershipService} and nothing else. */
final class MembershipNode {
    private static final long CLUSTER_ID = 1;

    private final SimulatedHost host;
    private final MembershipSettings settings;
    private final NodeId id;
    private @Nullable MembershipService service;

    MembershipNode(SimulatedHost host, MembershipSettings settings, NodeId id) {
        this.host = host;
        this.settings = settings;
        this.id = id;
    }

    /** Saves {@code memberTable}, which includes this node, and then starts the service in the running process. */
    void startFromTable(MetadataBatch memberTable) {
        host.getProcess().getMetadataStore().write(memberTable, _ -> startService());
    }

    void crash() {
        host.crash();
        service = null;
    }

    /** Replaces the process, if any, with one that starts from the stored member table. */
    void restart() {
        crash();
        host.startProcess(0);
        startService();
    }

    private void startService() {
        SimulatedProcess process = host.getProcess();
        SimulatedLoop loop = process.getControlLoop();
        LocalProcess localProcess = process.getLocalProcess();
        service = new MembershipService(
                settings, loop.environment(), loop.transport(), loop.dispatcher(), process.getMetadataStore());
        Member local = getMember();
        if (local.processId() != localProcess.getProcessId()) {
            local = local.withProcess(host.getAddress(), local.generation() + 1, localProcess.getProcessId());
        }
        localProcess.setIdentity(CLUSTER_ID, id, local.generation());
        service.setSupersededListener(generation -> {
            localProcess.setIdentity(CLUSTER_ID, id, generation + 1);
            getService().raiseGeneration(generation + 1);
        });
        service.start(local, List::of);
    }

    void publishState(NodeState state) {
        getService().publishState(state, MembershipNode::checkDurable);
    }

    void publishRemoval(MembershipNode other) {
        getService().publishRemoval(other.id, MembershipNode::checkDurable);
    }

    private static void checkDurable(@Nullable Exception failure) {
        if (failure != null) {
            throw new AssertionError("a membership change was not saved", failure);
        }
    }

    boolean isRunning() {
        return service != null;
    }

    MembershipService getService() {
        return Objects.requireNonNull(service, "the node is not running");
    }

    /** Returns this node as it sees itself. */
    Member getMember() {
        return Objects.requireNonNull(getService().getMember(id));
    }

    NodeId getId() {
        return id;
    }

    SimulatedHost getHost() {
        return host;
    }
}
