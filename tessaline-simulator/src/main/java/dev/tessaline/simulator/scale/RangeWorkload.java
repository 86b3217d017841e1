package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.client.CheckedClient;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Checked GETs and SETs on the ranges of selected nodes, which random keys seldom hit in a large cluster. */
final class RangeWorkload {
    private static final int KEYS_PER_NODE = 8;

    private final SimulatedCluster cluster;
    private final CheckedClient client;
    private final Duration requestInterval;
    private final RandomGenerator random;
    private final List<Key> keys = new ArrayList<>();

    /** The keys from this index were added after the last {@link #markKeysOld}. */
    private int firstRecentIndex;

    private int candidateCount;
    private Cancellable timer = Cancellable.NONE;
    private int openCount;
    private long successCount;
    private long failureCount;

    RangeWorkload(SimulatedCluster cluster, Duration requestInterval) {
        this.cluster = cluster;
        this.client = cluster.getClient();
        this.requestInterval = requestInterval;
        this.random = cluster.getSimulation().createRandom();
    }

    /** Adds keys of which the running member {@code node} is the target in its own view, if it is that of any. */
    void addKeysOf(SimulatedNode node) {
        RangeSet ranges = node.getView().getTokenMap().getTargetRanges(node.getId());
        Stream.generate(() -> Key.of("vehicle-" + candidateCount++))
                .filter(key -> ranges.contains(key.getToken()))
                .limit(ranges.isEmpty() ? 0 : KEYS_PER_NODE)
                .forEach(keys::add);
    }

    void markKeysOld() {
        firstRecentIndex = keys.size();
    }

    /** Starts requests through random members. Three in four are for keys that are not old. */
    void start() {
        timer = cluster.getSimulation().getScheduler().schedule(requestInterval, () -> {
            if (firstRecentIndex < keys.size()) {
                Key key = keys.get(random.nextInt(random.nextInt(4) == 0 ? 0 : firstRecentIndex, keys.size()));
                sendRequest(key, random.nextInt(3) == 0);
            }
            start();
        });
    }

    /** Sends no further request, and runs the simulation until the open ones are done. */
    void stop() {
        timer.cancel();
        awaitReplies();
    }

    /** Reads each key once more, so that the checkers see its last acknowledged write. Every read must succeed. */
    void readAllKeys() {
        List<Call> calls = keys.stream().map(key -> sendRequest(key, false)).toList();
        awaitReplies();
        for (Call call : calls) {
            if (!call.isSuccessful()) {
                throw new CheckFailure(Check.AVAILABILITY, "a final read failed: " + call);
            }
        }
    }

    long getSuccessCount() {
        return successCount;
    }

    /** Returns the number of error replies. Requests whose coordinator stopped first do not count. */
    long getFailureCount() {
        return failureCount;
    }

    private Call sendRequest(Key key, boolean write) {
        List<SimulatedNode> members = cluster.getNodes().getRunningMembers();
        SimulatedNode coordinator = members.get(random.nextInt(members.size()));
        Call call = write ? client.startSet(coordinator, key) : client.startGet(coordinator, key);
        openCount++;
        call.addListener(() -> {
            openCount--;
            if (call.isSuccessful()) {
                successCount++;
            } else if (coordinator.isRunning()) {
                failureCount++;
            }
        });
        return call;
    }

    private void awaitReplies() {
        cluster.runUntil("replies to open requests", () -> openCount == 0);
    }
}
