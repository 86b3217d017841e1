package dev.tessaline.simulator.healing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.healing.HealingStatus;
import dev.tessaline.core.healing.HealingWait;
import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with a short healing delay, written keys, and the three owners of one of them. */
final class HealingScenario {
    static final Duration DELAY = Duration.ofSeconds(20);
    static final Duration STOP_DELAY = Duration.ofSeconds(90);
    static final Duration REMOVAL_DELAY = Duration.ofDays(1);
    static final HealingSettings SETTINGS = new HealingSettings(DELAY, STOP_DELAY, REMOVAL_DELAY, 2, 3);
    static final String KEY = "vehicle";
    static final long TOKEN = Key.of(KEY).getToken();

    final SimulatedCluster cluster;
    final SimulatedNode ownerA;
    final SimulatedNode ownerB;
    final SimulatedNode ownerC;
    private final Map<String, Integer> valueIds = new TreeMap<>();

    HealingScenario(int founderCount) {
        this(founderCount, TokenScheme.GROUPED, SETTINGS);
    }

    HealingScenario(int founderCount, TokenScheme scheme, HealingSettings settings) {
        cluster = new SimulatedCluster(
                1,
                ClusterSettings.DEFAULT.withProtocol(
                        ClusterSettings.DEFAULT.protocol().withHealing(settings)));
        cluster.initialize(founderCount, scheme);
        cluster.awaitSettled();
        ownerA = cluster.getTarget(KEY, 0);
        ownerB = cluster.getTarget(KEY, 1);
        ownerC = cluster.getTarget(KEY, 2);
        writeKeys();
    }

    SimulatedNode addSpare(int rack) {
        SimulatedNode spare = cluster.getNodes().addNode(cluster.getNodes().createName(rack));
        spare.markSpare();
        spare.start();
        cluster.runUntil(spare + " is a spare", () -> spare.isMember() && getState(ownerC, spare) == NodeState.SPARE);
        return spare;
    }

    /** Returns the state of {@code node} in the view of {@code observer}. */
    static @Nullable NodeState getState(SimulatedNode observer, SimulatedNode node) {
        Member member = observer.getView().getMember(node.getId());
        return member == null ? null : member.state();
    }

    void awaitState(SimulatedNode node, NodeState state) {
        cluster.runUntil(
                "%s is %s".formatted(node, state),
                () -> node.isMember() && node.getMember().state() == state);
    }

    void awaitClaim() {
        cluster.runUntil(
                "rack a is fenced",
                () -> ownerB.getState(TOKEN).descriptor().isFenced(0)
                        && ownerC.getState(TOKEN).descriptor().isFenced(0));
    }

    /** Keeps {@code receiver} from receiving records until the rule is removed. */
    NetworkRule blockTransfers(SimulatedNode receiver) {
        return cluster.getNetwork()
                .drop(packet -> packet.lane() == Lane.BULK && packet.involvesHost(receiver.getHost()));
    }

    NetworkRule cutLink(SimulatedNode node, SimulatedNode other) {
        return cluster.getNetwork()
                .drop(packet -> packet.involvesHost(node.getHost()) && packet.involvesHost(other.getHost()));
    }

    /** Makes the running process of {@code node} report a disk of 100 bytes, of which its records take {@code storedBytes}. */
    static void reportDiskUsage(SimulatedNode node, long storedBytes) {
        LocalHealth health = node.getNode().getHealth();
        health.addMeasure(Measure.DISK_SIZE_BYTES, () -> 100);
        health.addMeasure(Measure.DISK_FREE_BYTES, () -> 100 - storedBytes);
        health.addMeasure(Measure.STORED_BYTES, () -> storedBytes);
    }

    void setPaused(SimulatedNode node, boolean paused) {
        cluster.runCommand(
                "pause or resume",
                callback -> node.getNode().getHealing().setPaused(paused, _ -> callback.onSuccess(Empty.INSTANCE)));
    }

    HealingStatus getStatus() {
        return ownerC.getNode().getHealing().getStatus();
    }

    List<HealingWait> listWaitReasons() {
        return getStatus().outages().stream().map(HealingStatus.Outage::reason).toList();
    }

    long countExclusions() {
        return cluster.getNodes().sumCounter("healing_started");
    }

    static long countEvents(SimulatedNode node, String event) {
        return node.getHost().getMetrics().getCount("ownership_events", "event", event);
    }

    /** Runs for {@code duration}, and asserts that the token map stays as it is throughout. */
    void assertNothingMoves(Duration duration) {
        long digest = ownerC.getView().getTokenMap().getDigest();
        long exclusionCount = countExclusions();

        boolean changed = cluster.getSimulation()
                .getScheduler()
                .runUntil(
                        () -> ownerC.getView().getTokenMap().getDigest() != digest
                                || countExclusions() != exclusionCount,
                        duration,
                        Duration.ofMillis(500));

        assertThat(changed).as("the token map changes within %s", duration).isFalse();
    }

    /** Gives keys all over the ring new values. */
    void writeKeys() {
        Stream.concat(Stream.of(KEY), IntStream.range(0, 20).mapToObj(index -> KEY + index))
                .forEach(key -> {
                    Call call = cluster.set(ownerC.getName(), key);
                    assertThat(call.isSuccessful())
                            .as("write of %s succeeds", key)
                            .isTrue();
                    valueIds.put(key, call.getValueId());
                });
    }

    void assertKeysAreReadable() {
        valueIds.forEach((key, valueId) -> {
            Call call = cluster.get(ownerC.getName(), key);
            assertThat(call.isSuccessful()).as("read of %s succeeds", key).isTrue();
            assertThat(call.getValueId()).as("value of %s", key).isEqualTo(valueId);
        });
    }

    /** Ends all network faults, and verifies that every key has its last value on three replicas. */
    void verifyFinalState() {
        cluster.getNetwork().heal();
        cluster.awaitSettled();
        assertKeysAreReadable();
        cluster.verifyFinalState();
    }
}
