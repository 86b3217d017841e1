package dev.tessaline.simulator.cluster;

import dev.tessaline.checker.hash.RandomHashCommands;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.check.LivenessChecker;
import dev.tessaline.simulator.check.LostStoreChecker;
import dev.tessaline.simulator.check.ProcessIdentityChecker;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.client.CheckedClient;
import dev.tessaline.simulator.client.HashKeyClient;
import dev.tessaline.simulator.client.MixedKeyClient;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.environment.Simulation;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A cluster of real nodes on virtual time. The safety checkers always run, and any method that advances time may throw
 * {@link CheckFailure}. Nodes are named a1, b1, c1, a2 and so on, by rack.
 *
 * {@snippet :
 * SimulatedCluster cluster = SimulatedCluster.create(seed, 6);
 * int valueId = cluster.set("b1", "vehicle").getValueId();
 * cluster.join("a3");
 * cluster.leave("a1");
 * cluster.getNode("c1").restart();
 * cluster.awaitSettled();
 * assertThat(cluster.get("a3", "vehicle").getValueId()).isEqualTo(valueId);
 * cluster.verifyFinalState();
 * }
 */
public final class SimulatedCluster {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration INIT_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CLOCK_STEP_DURATION = Duration.ofSeconds(10);

    private final Simulation simulation;
    private final NodeRegistry nodes;
    private final CheckedClient client;
    private final LivenessChecker liveness;
    private final List<Workload> workloads = new ArrayList<>();
    private final Set<Key> usedKeys = new LinkedHashSet<>();
    private Duration maxTimestampLead = Duration.ZERO;

    /** Creates a simulation without nodes. */
    public SimulatedCluster(long seed, ClusterSettings settings) {
        simulation = new Simulation(seed);
        nodes = new NodeRegistry(simulation, settings);
        client = new CheckedClient(nodes);
        liveness = new LivenessChecker(nodes);
        getNetwork().addSendListener(new ProcessIdentityChecker()::checkPacket);
    }

    /** Returns a settled cluster of {@code nodeCount} founders. */
    public static SimulatedCluster create(long seed, int nodeCount) {
        return create(seed, nodeCount, ClusterSettings.DEFAULT);
    }

    public static SimulatedCluster create(long seed, int nodeCount, ClusterSettings settings) {
        SimulatedCluster cluster = new SimulatedCluster(seed, settings);
        cluster.initialize(nodeCount);
        cluster.awaitSettled();
        return cluster;
    }

    /** Starts {@code founderCount} blank nodes, spread over the racks, and runs {@code init} to its end. */
    public void initialize(int founderCount) {
        initialize(founderCount, TokenScheme.GROUPED);
    }

    public void initialize(int founderCount, TokenScheme scheme) {
        initialize(founderCount, scheme, FeatureLevel.LATEST);
    }

    void initialize(int founderCount, TokenScheme scheme, FeatureLevel supportedLevel) {
        for (int index = 0; index < founderCount; index++) {
            nodes.addNode(nodes.createName(index % Member.RACK_COUNT)).getHost().setSupportedLevel(supportedLevel);
        }
        nodes.getAllNodes().forEach(SimulatedNode::start);
        NodeAdmin admin = getNode("a1").getAdmin();
        InitProgress progress;
        do {
            runFor(INIT_POLL_INTERVAL);
            progress = runCommand("init", callback -> admin.initialize(founderCount, scheme, callback));
        } while (progress.phase() != InitProgress.Phase.DONE);
    }

    /** Starts a blank node, and returns before it has joined. */
    public SimulatedNode join(String name) {
        SimulatedNode node = nodes.addNode(name);
        node.start();
        return node;
    }

    /** Starts a leave, and returns once the node is durably LEAVING. */
    public void leave(String name) {
        runCommand("leave " + name, callback -> getNode(name).getAdmin().startLeave(createCompletion(callback)));
    }

    /** Waits until {@code operatorName} sees node {@code name} as DOWN, and removes it there. */
    public void remove(String operatorName, String name) {
        SimulatedNode operator = getNode(operatorName);
        SimulatedNode node = getNode(name);
        runUntil(
                name + " is DOWN",
                () -> operator.isMember() && !operator.getView().isUp(node.getId()));
        runCommand("remove " + name, callback -> operator.getAdmin().removeMember(name, createCompletion(callback)));
        if (!node.isRunning()) {
            node.retire();
        }
    }

    public ClusterStatus getStatus(String name) {
        return runCommand("status", callback -> getNode(name).getAdmin().getStatus(callback::onSuccess));
    }

    /** Runs an operator's command until it reports its result. A refusal is an {@link IllegalStateException}. */
    public <T> T runCommand(String description, AdminCommand<T> command) {
        List<T> results = new ArrayList<>();
        Callback<T> callback = Callback.of(results::add, failure -> {
            throw new IllegalStateException("%s failed: %s".formatted(description, failure.getMessage()), failure);
        });
        try {
            command.start(callback);
        } catch (AdminException e) {
            callback.onFailure(e);
        }
        runUntil(description, () -> !results.isEmpty());
        return results.getFirst();
    }

    /** An asynchronous call of {@link NodeAdmin}. */
    @FunctionalInterface
    public interface AdminCommand<T> {
        void start(Callback<T> callback) throws AdminException;
    }

    /** Cuts the named nodes off from the others until the rule is removed. */
    public NetworkRule partition(String... names) {
        return getNetwork()
                .partition(Stream.of(names).map(name -> getNode(name).getHost()).toList());
    }

    /** Writes a new value through the named coordinator, and returns the finished call, successful or not. */
    public Call set(String coordinatorName, String key) {
        return awaitReply(client.startSet(getNode(coordinatorName), useKey(key)));
    }

    public Call get(String coordinatorName, String key) {
        return awaitReply(client.startGet(getNode(coordinatorName), useKey(key)));
    }

    public Call delete(String coordinatorName, String key) {
        return awaitReply(client.startDelete(getNode(coordinatorName), useKey(key)));
    }

    public Call awaitReply(Call call) {
        runUntil("a reply", call::isDone);
        return call;
    }

    public Workload startWorkload(WorkloadSettings settings) {
        Workload workload = new Workload(nodes, client, settings);
        workloads.add(workload);
        usedKeys.addAll(workload.getRegisterKeys());
        workload.start();
        return workload;
    }

    /** Adds a {@link LostStoreChecker}, which puts marker records on the disks that hold {@code token}. */
    public void watchToken(long token) {
        nodes.addObserver(new LostStoreChecker(nodes, token));
    }

    /** Ends the checks of the keys used so far, which must not be used again. Two racks may then be damaged. */
    public void acceptDataLoss() {
        client.finishHistories();
        nodes.notifyObservers(NodeObserver::onDataLossAccepted);
        usedKeys.clear();
        workloads.forEach(Workload::forgetMixedKeys);
    }

    public void runFor(Duration duration) {
        simulation.runFor(duration);
    }

    /** Stops at the very event that makes {@code condition} true, so that a fault can follow a protocol step. */
    public void runUntil(String description, BooleanSupplier condition) {
        if (!simulation.getScheduler().runUntil(condition, COMMAND_TIMEOUT)) {
            throw new AssertionError("timeout after %s waiting for: %s".formatted(COMMAND_TIMEOUT, description));
        }
    }

    /** See {@link LivenessChecker#awaitSettled}. */
    public void awaitSettled() {
        liveness.awaitSettled();
    }

    /** Ends a scenario: the cluster must settle, converge unaided, purge its tombstones and serve every key. */
    public void verifyFinalState() {
        liveness.awaitSettled();
        workloads.forEach(Workload::stop);
        liveness.awaitReplicasConverged();
        awaitTombstonesPurged();
        List<SimulatedNode> members = nodes.getRunningMembers();
        for (Key key : usedKeys) {
            SimulatedNode coordinator = members.get(Math.floorMod(key.getToken(), members.size()));
            if (!awaitReply(client.startGet(coordinator, key)).isSuccessful()
                    || !awaitReply(client.startSet(coordinator, key)).isSuccessful()) {
                throw new CheckFailure(
                        Check.AVAILABILITY, "%s failed a request for key %s".formatted(coordinator, key));
            }
        }
        for (Workload workload : workloads) {
            workload.getMixedKeyClients().forEach(keyClient -> verifyMixedKey(keyClient, members));
            workload.getHashKeyClients().forEach(keyClient -> verifyHashKey(keyClient, members));
        }
        client.finishHistories();
    }

    private void verifyMixedKey(MixedKeyClient keyClient, List<SimulatedNode> members) {
        liveness.awaitLatestFeatureLevel();
        SimulatedNode coordinator = members.get(Math.floorMod(keyClient.getKey().getToken(), members.size()));
        Call call = keyClient
                .openPipeline(coordinator)
                .startUpdate(keyClient.createSet().withGet(), Expiry.NONE);
        if (!awaitReply(call).isSuccessful()) {
            throw new CheckFailure(
                    Check.AVAILABILITY, "%s failed a proposal for key %s".formatted(coordinator, keyClient.getKey()));
        }
    }

    private void verifyHashKey(HashKeyClient keyClient, List<SimulatedNode> members) {
        SimulatedNode coordinator = members.get(Math.floorMod(keyClient.getKey().getToken(), members.size()));
        for (Call call : keyClient.startPipeline(coordinator, RandomHashCommands.createReads())) {
            if (!awaitReply(call).isSuccessful()) {
                throw new CheckFailure(
                        Check.AVAILABILITY, "%s failed a read of key %s".formatted(coordinator, keyClient.getKey()));
            }
        }
    }

    /** Makes {@link #verifyFinalState} step all clocks by {@code maxLead} while it waits for the purge. */
    public void expectFutureTimestamps(Duration maxLead) {
        maxTimestampLead = maxLead;
    }

    private void awaitTombstonesPurged() {
        if (maxTimestampLead.isZero()) {
            liveness.awaitTombstonesPurged();
            return;
        }
        // A request that is checked against true time must not meet the stepped clocks.
        runUntil("replies to all requests", () -> !client.hasOpenCalls());
        nodes.getAllNodes().forEach(node -> node.getHost().setClockSkew(maxTimestampLead));
        liveness.awaitTombstonesPurged();
        nodes.getAllNodes().forEach(node -> node.getHost().setClockSkew(Duration.ZERO));
        runFor(CLOCK_STEP_DURATION);
    }

    public SimulatedNode getNode(String name) {
        return nodes.getNode(name);
    }

    /** Returns the node that should own {@code key} in {@code rack}, by the token map of the oldest running member. */
    public SimulatedNode getTarget(String key, int rack) {
        return nodes.getNode(nodes.getRunningMembers()
                .getFirst()
                .getView()
                .getTokenMap()
                .getTarget(Key.of(key).getToken(), rack));
    }

    public NodeRegistry getNodes() {
        return nodes;
    }

    public CheckedClient getClient() {
        return client;
    }

    public LivenessChecker getLiveness() {
        return liveness;
    }

    public SimulatedNetwork getNetwork() {
        return simulation.getNetwork();
    }

    public Simulation getSimulation() {
        return simulation;
    }

    private Key useKey(String text) {
        Key key = Key.of(text);
        usedKeys.add(key);
        return key;
    }

    private static Completion createCompletion(Callback<Object> callback) {
        return failure -> {
            if (failure == null) {
                callback.onSuccess(Empty.INSTANCE);
            } else {
                callback.onFailure(failure);
            }
        };
    }
}
