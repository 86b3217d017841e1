package dev.tessaline.simulator.client;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.WorkloadSettings.RequestKind;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop load through random running members. Requests come in short bursts for one key, so that they overlap, and
 * keys are skewed, so that some are contended while others stay unread through a whole move.
 */
public final class Workload {
    private static final int MAX_BURST_SIZE = 4;
    private static final long MAX_BURST_NANOS = Duration.ofMillis(128).toNanos();
    private static final int MAX_BURST_HALVINGS = 8;
    private static final int MAX_TIME_TO_LIVE_MILLIS = 3000;
    private static final int MAX_EVENT_AGE_MILLIS = 20_000;
    private static final int LIFECYCLE_SECONDS = 15;
    private static final int MAX_SCAN_RECORD_COUNT = 20;

    private final NodeRegistry nodes;
    private final ForwardObserver forwards;
    private final CheckedClient client;
    private final WorkloadSettings settings;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final List<Key> registerKeys;
    private final List<Key> eventKeys;
    private final Map<SimulatedNode, Long> failureCounts = new LinkedHashMap<>();
    private final Map<SimulatedNode, String> firstFailures = new HashMap<>();
    private @Nullable MixedWorkload mixedWorkload;
    private Predicate<SimulatedNode> isFaultyCoordinator = _ -> false;
    private boolean stopped;
    private int openCount;
    private long successCount;

    public Workload(NodeRegistry nodes, CheckedClient client, WorkloadSettings settings) {
        this.nodes = nodes;
        this.client = client;
        this.settings = settings;
        this.scheduler = nodes.getSimulation().getScheduler();
        this.random = nodes.getSimulation().createRandom();
        this.forwards = new ForwardObserver(nodes);
        this.registerKeys = createKeys("key");
        this.eventKeys = createKeys(CheckedClient.EVENT_KEY_PREFIX);
    }

    public void start() {
        sendPeriodicBurst();
    }

    /** Adds the requests of a {@link TimeChecker}, which requires that the clocks of at most one rack are wrong. */
    public void startTimeChecks() {
        new TimeChecker(nodes, client.getConnections(), () -> stopped).startSequences();
    }

    /**
     * Adds the requests of a {@link ReportOrderChecker}, under the same condition.
     *
     * @param wrongFloorKeys keys that were set while all clocks were far ahead
     */
    public void startReportOrderChecks(List<Key> wrongFloorKeys) {
        new ReportOrderChecker(nodes, client, () -> stopped, wrongFloorKeys).startKeys();
    }

    /**
     * Adds the requests of a {@link MixedWorkload}.
     *
     * @param correctClusterTime whether the clocks of at most one rack are wrong
     */
    public void startMixedRequests(Duration meanInterval, boolean correctClusterTime) {
        mixedWorkload = new MixedWorkload(nodes, client, this, correctClusterTime, false);
        mixedWorkload.sendPeriodicBurst(meanInterval);
    }

    /** Like {@link #startMixedRequests}, with string keys that are only created, deleted, read and watched. */
    public void startDeleteCycles(Duration meanInterval, boolean correctClusterTime) {
        mixedWorkload = new MixedWorkload(nodes, client, this, correctClusterTime, true);
        mixedWorkload.sendPeriodicBurst(meanInterval);
    }

    /** Sends an additional burst for a key whose range {@code node} sees in a handoff or a takeover, if it sees any. */
    public void sendBurstDuringMove(SimulatedNode node) {
        int firstIndex = random.nextInt(settings.keyCount());
        IntStream.range(firstIndex, firstIndex + settings.keyCount())
                .map(index -> index % settings.keyCount())
                .filter(index -> isMoving(
                        node.getState(registerKeys.get(index).getToken()).descriptor()))
                .findFirst()
                .ifPresent(this::sendBurst);
        if (mixedWorkload != null) {
            mixedWorkload.sendBurstForAnyKey(
                    key -> isMoving(node.getState(key.getToken()).descriptor()));
        }
    }

    /** A fault of such a coordinator can delay its forwarded writes, so their failures do not count against the home. */
    public void setFaultyCoordinators(Predicate<SimulatedNode> isFaulty) {
        isFaultyCoordinator = isFaulty;
    }

    public void stopSending() {
        stopped = true;
    }

    /** Sends no further request, and runs the simulation until the open ones are done. */
    public void stop() {
        stopSending();
        nodes.getSimulation().runUntil("replies to open requests", Duration.ofMinutes(2), () -> openCount == 0);
    }

    /** Returns the keys of GET, SET and DELETE. */
    public List<Key> getRegisterKeys() {
        return registerKeys;
    }

    public List<MixedKeyClient> getMixedKeyClients() {
        return mixedWorkload == null ? List.of() : mixedWorkload.getClients();
    }

    public List<HashKeyClient> getHashKeyClients() {
        return mixedWorkload == null ? List.of() : mixedWorkload.getHashClients();
    }

    /** Returns the number of calls on mixed keys, by command and outcome. */
    public Map<String, Long> getMixedCallCounts() {
        return mixedWorkload == null ? Map.of() : mixedWorkload.getCounts();
    }

    /** Ends the use of the mixed keys, whose histories have been checked. */
    public void forgetMixedKeys() {
        mixedWorkload = null;
    }

    boolean isStopped() {
        return stopped;
    }

    public long getSuccessCount() {
        return successCount;
    }

    /** Returns the number of error replies. Requests whose coordinator stopped first do not count. */
    public long getFailureCount() {
        return failureCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the coordinators that have given an error reply. */
    public List<SimulatedNode> getFailingCoordinators() {
        return List.copyOf(failureCounts.keySet());
    }

    /** Returns the time and the cause of the first error reply of {@code coordinator}, if it gave one. */
    public @Nullable String describeFirstFailure(SimulatedNode coordinator) {
        return firstFailures.get(coordinator);
    }

    private static boolean isMoving(RangeDescriptor descriptor) {
        return !descriptor.claims().isEmpty()
                || descriptor.entries().stream().anyMatch(entry -> entry.pending() != null);
    }

    private List<Key> createKeys(String prefix) {
        return IntStream.range(0, settings.keyCount())
                .mapToObj(index -> Key.of(prefix + "-" + index))
                .toList();
    }

    private void sendPeriodicBurst() {
        if (!stopped) {
            sendBurst(random.nextInt(1 + random.nextInt(settings.keyCount())));
            scheduler.schedule(
                    Duration.ofNanos((long) (settings.meanInterval().toNanos() * random.nextExponential())),
                    this::sendPeriodicBurst);
        }
    }

    private void sendBurst(int keyIndex) {
        for (int count = 1 + random.nextInt(MAX_BURST_SIZE); count > 0; count--) {
            long delayNanos = random.nextLong(MAX_BURST_NANOS >> random.nextInt(MAX_BURST_HALVINGS));
            scheduler.schedule(Duration.ofNanos(delayNanos), () -> sendRequest(keyIndex));
        }
    }

    private void sendRequest(int keyIndex) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        if (stopped || members.isEmpty()) {
            return;
        }
        SimulatedNode coordinator = members.get(random.nextInt(members.size()));
        RequestKind kind = settings.requestKinds()
                .get(random.nextInt(settings.requestKinds().size()));
        Call call = startRequest(coordinator, kind, keyIndex);
        List<Key> forwardableKeys = !call.isConditionalWrite()
                ? List.of()
                : kind == RequestKind.DELETE
                        ? List.of(registerKeys.get(keyIndex))
                        : List.of(getLifecycleKey(keyIndex, 0), getLifecycleKey(keyIndex, 1));
        trackCall(coordinator, call, forwardableKeys, () -> false);
    }

    /**
     * A failure for which {@code isExpectedFailure} holds is not counted. Another counts against {@code coordinator}, or
     * against the home that has left a forwarded write on one of {@code forwardableKeys} unanswered. Only a conditional write has any.
     */
    void trackCall(SimulatedNode coordinator, Call call, List<Key> forwardableKeys, BooleanSupplier isExpectedFailure) {
        openCount++;
        long startNanos = scheduler.getTimeNanos();
        call.addListener(() -> {
            openCount--;
            if (call.isSuccessful()) {
                successCount++;
            } else if (coordinator.isRunning() && !isExpectedFailure.getAsBoolean()) {
                SimulatedNode node = isFaultyCoordinator.test(coordinator)
                        ? coordinator
                        : Objects.requireNonNullElse(
                                forwards.findLateHome(coordinator, forwardableKeys, call, startNanos), coordinator);
                failureCounts.merge(node, 1L, Long::sum);
                firstFailures.computeIfAbsent(node, _ -> "at %s: %s".formatted(scheduler.getTime(), call));
            }
        });
    }

    /** Returns whether {@code coordinator} has waited for a late home of {@code key} since {@code startNanos}. */
    boolean hasWaitedForHome(SimulatedNode coordinator, Key key, long startNanos) {
        return forwards.hasResentSince(coordinator, key, startNanos);
    }

    /**
     * Keys are replaced regularly, and some are deleted in advance, so that first reports meet tombstones that are being
     * purged. Event times are multiples of 5 s, so that reports repeat.
     */
    private Call startLifecycleRequest(SimulatedNode coordinator, int keyIndex, long nowMillis) {
        ReportClient reports = client.getReportClient();
        long generation = getLifecycleGeneration();
        Key key = getLifecycleKey(keyIndex, 0);
        long eventTimeMillis = (nowMillis - random.nextInt(MAX_EVENT_AGE_MILLIS)) / 5000 * 5000;
        long timeToLiveMillis = generation % 3 == 0 ? MAX_TIME_TO_LIVE_MILLIS : 0;
        return switch (random.nextInt(16)) {
            case 0 ->
                reports.startDelete(coordinator, getLifecycleKey(keyIndex, 1)).markConditionalWrite();
            case 1 -> reports.startDelete(coordinator, key).markConditionalWrite();
            case 2 -> reports.startRestore(coordinator, key, eventTimeMillis).markConditionalWrite();
            case 3, 4, 5, 6, 7, 8 -> reports.startReport(coordinator, key, eventTimeMillis, timeToLiveMillis);
            default -> reports.startGet(coordinator, key);
        };
    }

    private long getLifecycleGeneration() {
        return scheduler.getTime().toSeconds() / LIFECYCLE_SECONDS;
    }

    private Key getLifecycleKey(int keyIndex, int generationOffset) {
        return Key.of("vehicle-" + keyIndex % 4 + "-" + (getLifecycleGeneration() + generationOffset));
    }

    private Call startRequest(SimulatedNode coordinator, RequestKind kind, int keyIndex) {
        Key key = registerKeys.get(keyIndex);
        long nowMillis = nodes.getSimulation().getTrueTimeMillis();
        return switch (kind) {
            case GET -> client.startGet(coordinator, key);
            case SET -> client.startSet(coordinator, key);
            case DELETE -> client.startDelete(coordinator, key).markConditionalWrite();
            case SET_WITH_EXPIRY ->
                client.startSet(coordinator, key, nowMillis + random.nextInt(MAX_TIME_TO_LIVE_MILLIS));
            case SET_NEWER ->
                client.startSetNewer(
                        coordinator, eventKeys.get(keyIndex), nowMillis - random.nextInt(MAX_EVENT_AGE_MILLIS));
            case GET_EVENT -> client.startGet(coordinator, eventKeys.get(keyIndex));
            case REPORT_LIFECYCLE -> startLifecycleRequest(coordinator, keyIndex, nowMillis);
            case SCAN -> client.startScan(coordinator, random.nextLong(), 1 + random.nextInt(MAX_SCAN_RECORD_COUNT));
        };
    }
}
