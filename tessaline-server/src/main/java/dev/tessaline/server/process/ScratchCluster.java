package dev.tessaline.server.process;

import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A throwaway cluster within this process, for the {@link WarmUp}. Its nodes listen on loopback under random secrets, so
 * neither clients nor real nodes can talk to them. Confined to the warm-up thread.
 */
final class ScratchCluster implements Closeable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int LAST_RACK = Member.RACK_COUNT - 1;
    private static final int MAX_POLL_COUNT = 200;
    private static final int MAX_ADDRESS_ATTEMPTS = 20;
    private static final int MIN_UNPRIVILEGED_PORT = 1024;

    /** The last one outlasts the backlog of stores that a coordinator keeps for a replica. */
    private static final List<Duration> PAUSE_DURATIONS = List.of(Duration.ofMillis(40), Duration.ofMillis(300));

    private final Path directory;
    private final Consumer<Throwable> failureHandler;
    private final String clusterSecret = UUID.randomUUID().toString();
    private final String password = UUID.randomUUID().toString();
    private final List<NodeAddress> addresses = new ArrayList<>();
    private final List<NodeRuntime> founders = new ArrayList<>();
    private final ResourceScope resources = new ResourceScope();
    private final ResourceScope lastFounderResources = resources.add(new ResourceScope());
    private final ResourceScope joinerResources = resources.add(new ResourceScope());
    private @Nullable NodeRuntime leaver;

    /** @param failureHandler receives what a task of an event loop throws */
    ScratchCluster(Path directory, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        this.directory = directory;
    }

    /** Starts one node per rack, and waits until they serve requests. */
    void start() throws IOException, InterruptedException {
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            addresses.add(chooseAddress());
            founders.add(startNode(rack, addresses.getLast(), rack == LAST_RACK ? lastFounderResources : resources));
        }
        for (int pollCount = 0;
                !founders.stream().allMatch(runtime -> runtime.getNode().isMember());
                pollCount++) {
            if (pollCount == MAX_POLL_COUNT) {
                throw new IOException("the scratch cluster did not form within %d s"
                        .formatted(POLL_INTERVAL.multipliedBy(MAX_POLL_COUNT).toSeconds()));
            }
            advanceCreation(founders.getLast());
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the client addresses of the founders. */
    List<NodeAddress> getAddresses() {
        return List.copyOf(addresses);
    }

    String getPassword() {
        return password;
    }

    /** Replaces the process of the last founder, which then catches up. Its clients must reconnect. */
    void restartFounder() throws IOException {
        lastFounderResources.close();
        founders.set(LAST_RACK, startNode(LAST_RACK, addresses.getLast(), lastFounderResources));
    }

    /** Starts two joiners in different racks. {@link #advanceMoves} makes the first leave again, and then stops both. */
    void addJoiners() throws IOException {
        leaver = startNode(0, chooseAddress(), joinerResources);
        startNode(1, chooseAddress(), joinerResources);
    }

    /** Takes the joiners' next step if it is due, and returns whether they have stopped. */
    boolean advanceMoves() throws IOException {
        NodeRuntime runtime = leaver;
        if (runtime == null) {
            return true;
        }
        List<Member> members = founders.getFirst().getNode().getClusterView().getMembers();
        if (members.stream().anyMatch(member -> member.state().isDeparted())) {
            leaver = null;
            joinerResources.close();
        } else if (members.size() > founders.size()
                && members.stream().allMatch(member -> member.state() == NodeState.NORMAL)) {
            runtime.getLoops()
                    .getControlLoop()
                    .execute(() -> startLeave(runtime.getNode().getAdmin()));
        }
        return false;
    }

    /** Briefly blocks the data loops of the founder with {@code index} modulo their count. */
    void pauseNode(int index) {
        long pauseNanos = PAUSE_DURATIONS.get(index % PAUSE_DURATIONS.size()).toNanos();
        founders.get(index % founders.size())
                .getLoops()
                .getDataLoops()
                .forEach(loop -> loop.execute(() -> LockSupport.parkNanos(pauseNanos)));
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private static void advanceCreation(NodeRuntime runtime) {
        Callback<InitProgress> ignoreResult = Callback.of(_ -> {}, _ -> {});
        runtime.getLoops()
                .getControlLoop()
                .execute(() ->
                        runtime.getNode().getAdmin().initialize(Member.RACK_COUNT, TokenScheme.GROUPED, ignoreResult));
    }

    private void startLeave(NodeAdmin admin) {
        try {
            if (admin.isReady()) {
                admin.startLeave(_ -> {});
            }
        } catch (AdminException failure) {
            failureHandler.accept(failure);
        }
    }

    private NodeRuntime startNode(int rack, NodeAddress address, ResourceScope scope) throws IOException {
        String name = "scratch-" + address.port();
        NodeOptions options = NodeOptions.parseArguments(
                "--name=" + name,
                "--rack=rack-" + rack,
                "--data-dir=" + directory.resolve(name),
                "--port=" + address.port(),
                "--seeds=" + addresses.getFirst(),
                "--memory=128m",
                "--data-loops=2",
                "--tokens=16",
                "--max-warm-up-ms=0",
                "--cluster-secret=" + clusterSecret,
                "--password=" + password);

        NodeRuntime runtime = new NodeRuntime(
                options, _ -> DiskProof.createUnsaved(), EventLog.SILENT, scope, _ -> {}, failureHandler);
        runtime.start();
        return runtime;
    }

    /** Returns an address of unprivileged ports that are free. */
    static NodeAddress chooseAddress() throws IOException {
        for (int attempt = 0; attempt < MAX_ADDRESS_ATTEMPTS; attempt++) {
            NodeAddress address = createAddress(bindAndRelease(0));
            if (hasFreePorts(address)) {
                return address;
            }
        }
        throw new IOException("no address had four free ports in %d attempts".formatted(MAX_ADDRESS_ATTEMPTS));
    }

    static boolean hasFreePorts(NodeAddress address) throws IOException {
        try {
            for (int port : address.listPorts()) {
                bindAndRelease(port);
            }
            return true;
        } catch (BindException _) {
            return false;
        }
    }

    /** Returns the port that was bound, which the kernel chooses if {@code port} is 0. */
    private static int bindAndRelease(int port) throws IOException {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.ofLiteral(NodeOptions.LOOPBACK_HOST))) {
            return socket.getLocalPort();
        }
    }

    /** Uses {@code freePort} as the cluster port, or as the client port if that would otherwise be privileged. */
    static NodeAddress createAddress(int freePort) {
        int lowerPort = freePort - NodeAddress.CLUSTER_PORT_OFFSET;
        return new NodeAddress(NodeOptions.LOOPBACK_HOST, lowerPort >= MIN_UNPRIVILEGED_PORT ? lowerPort : freePort);
    }
}
