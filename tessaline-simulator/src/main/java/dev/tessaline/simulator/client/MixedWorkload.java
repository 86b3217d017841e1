package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import dev.tessaline.checker.hash.HashCommand;
import dev.tessaline.checker.hash.RandomHashCommands;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.simulator.environment.Simulation;
import dev.tessaline.simulator.environment.WallClockRange;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Mixes conditional commands, blind writes and reports on the same keys. A burst sends several pipelines for one key
 * through random members. Each key has a random subset of the commands, so that some are pure counters or locks. Keys
 * are replaced from time to time, because each uncertain write can explain away one later fault of its key. Further keys get
 * hash commands, changes of their expiry, and MULTI blocks.
 */
final class MixedWorkload {
    private static final int KEY_COUNT = 6;
    private static final int HASH_KEY_COUNT = 2;
    private static final int MAX_CALLS_PER_KEY = 150;

    /** With over a hundred overlapping calls, the search for a linearization sometimes ends undecided. */
    private static final int MAX_OPEN_CALLS_PER_KEY = 40;

    private static final int MAX_PIPELINE_COUNT = 4;
    private static final int MAX_PIPELINE_LENGTH = 5;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int MAX_TIME_TO_LIVE_MILLIS = 3000;
    private static final int MAX_EVENT_AGE_MILLIS = 3000;
    private static final int MAX_EVENT_LEAD_MILLIS = 10_000;
    private static final int MAX_REQUEST_ID_LEAD_MILLIS = 900;
    private static final List<Long> INCREMENTS = List.of(1L, 1000L, 1_000_000L);
    private static final Set<Command> UNCONDITIONAL_COMMANDS = Set.of(Command.SET, Command.SETNEWER);
    private static final List<Command> DELETE_CYCLE_COMMANDS =
            List.of(Command.GET, Command.SET_NX, Command.DEL, Command.DEL, Command.WATCH);
    private static final Set<String> COMMANDS_OF_LEVEL_4 = Set.of("GET", "SCAN", "SET", "DEL", "SETNEWER");
    private static final Set<String> READS = Set.of("GET", "HGETALL", "PEXPIRETIME");
    private static final Set<String> BLIND_WRITES = Set.of("SET", "SETNEWER");
    private static final Duration MAX_BURST_DURATION = Duration.ofMillis(128);
    private static final Duration MAX_RESEND_DELAY = Duration.ofSeconds(4);
    private static final Duration MAX_WATCH_DURATION = Duration.ofSeconds(32);

    private final NodeRegistry nodes;
    private final Simulation simulation;
    private final CheckedClient client;
    private final Workload workload;
    private final boolean correctClusterTime;
    private final boolean deleteCycles;
    private final RandomGenerator random;
    private final List<MixedKey> activeKeys = new ArrayList<>();
    private final List<MixedKeyClient> allClients = new ArrayList<>();
    private final List<HashKey> activeHashKeys = new ArrayList<>();
    private final List<HashKeyClient> hashClients = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    private enum Command {
        GET,
        SCAN,
        SET,
        DEL,
        SET_NX,
        SET_XX,
        SET_IFEQ,
        SET_GET,
        INCRBY,
        APPEND,
        WATCH,
        IDENTIFIED_WRITE,
        SETNEWER,
        RESTOREREPORT,
        RESETEVENTTIME
    }

    MixedWorkload(
            NodeRegistry nodes,
            CheckedClient client,
            Workload workload,
            boolean correctClusterTime,
            boolean deleteCycles) {
        this.nodes = nodes;
        this.simulation = nodes.getSimulation();
        this.client = client;
        this.workload = workload;
        this.correctClusterTime = correctClusterTime;
        this.deleteCycles = deleteCycles;
        this.random = simulation.createRandom();
        while (activeKeys.size() < KEY_COUNT) {
            activeKeys.add(new MixedKey());
        }
        while (activeHashKeys.size() < HASH_KEY_COUNT) {
            activeHashKeys.add(new HashKey());
        }
    }

    List<MixedKeyClient> getClients() {
        return allClients;
    }

    List<HashKeyClient> getHashClients() {
        return hashClients;
    }

    Map<String, Long> getCounts() {
        counts.put(
                "mixed EXEC (watched) applied",
                hashClients.stream()
                        .mapToLong(HashKeyClient::getAppliedWatchedBlockCount)
                        .sum());
        return counts;
    }

    void sendPeriodicBurst(Duration meanInterval) {
        if (!workload.isStopped()) {
            sendBurst(random.nextInt(1 + random.nextInt(KEY_COUNT)));
            if (!deleteCycles && random.nextBoolean()) {
                sendHashBurst(random.nextInt(HASH_KEY_COUNT));
            }
            simulation
                    .getScheduler()
                    .schedule(
                            Duration.ofNanos((long) (meanInterval.toNanos() * random.nextExponential())),
                            () -> sendPeriodicBurst(meanInterval));
        }
    }

    /** Sends a burst for one string key that satisfies {@code filter}, if there is one, and likewise for a random hash key. */
    void sendBurstForAnyKey(Predicate<Key> filter) {
        int hashIndex = random.nextInt(HASH_KEY_COUNT);
        if (filter.test(activeHashKeys.get(hashIndex).key)) {
            sendHashBurst(hashIndex);
        }
        int firstIndex = random.nextInt(KEY_COUNT);
        for (int index = firstIndex; index < firstIndex + KEY_COUNT; index++) {
            if (filter.test(activeKeys.get(index % KEY_COUNT).key)) {
                sendBurst(index % KEY_COUNT);
                return;
            }
        }
    }

    private void sendBurst(int keyIndex) {
        if (activeKeys.get(keyIndex).callCount > MAX_CALLS_PER_KEY) {
            activeKeys.set(keyIndex, new MixedKey());
        }
        schedulePipelines(activeKeys.get(keyIndex)::sendPipeline);
    }

    private void sendHashBurst(int keyIndex) {
        if (activeHashKeys.get(keyIndex).keyClient.getHistory().isFull()) {
            activeHashKeys.set(keyIndex, new HashKey());
        }
        schedulePipelines(activeHashKeys.get(keyIndex)::sendPipeline);
    }

    private void schedulePipelines(Consumer<SimulatedNode> sendPipeline) {
        for (int count = 1 + random.nextInt(MAX_PIPELINE_COUNT); count > 0; count--) {
            runOnRandomMember(MAX_BURST_DURATION, sendPipeline);
        }
    }

    /** Every order of magnitude down to a thousandth of {@code maxDelay} is likely. */
    private void runOnRandomMember(Duration maxDelay, Consumer<SimulatedNode> action) {
        Duration delay = Duration.ofNanos(random.nextLong(maxDelay.toNanos() >> random.nextInt(11)));
        simulation.getScheduler().schedule(delay, () -> {
            List<SimulatedNode> members = nodes.getRunningMembers();
            if (!workload.isStopped() && !members.isEmpty()) {
                action.accept(members.get(random.nextInt(members.size())));
            }
        });
    }

    private long getMaxWriteTimeMillis() {
        WallClockRange clocks = simulation.getWallClockRange();
        return (correctClusterTime ? clocks.getTrueMillis() : clocks.getLatestMillis())
                + TimeChecker.PLAIN_WRITE_TOLERANCE_MILLIS;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private final class MixedKey extends TrackedKey {
        private final List<Command> commands = new ArrayList<>(List.of(Command.GET));
        private final boolean hasExpiries = random.nextInt(4) == 0;
        private final boolean hasReports = !deleteCycles && random.nextInt(3) == 0;
        private final boolean hasEarlyReports = random.nextBoolean();
        private final MixedKeyClient keyClient;

        MixedKey() {
            super("mixed-" + allClients.size());
            Set<Command> allowed =
                    EnumSet.range(Command.GET, hasReports ? Command.RESETEVENTTIME : Command.IDENTIFIED_WRITE);
            double probability = drawElement(List.of(0.15, 0.4, 1.0));
            allowed.stream().filter(_ -> random.nextDouble() < probability).forEach(commands::add);
            commands.add(drawElement(List.copyOf(EnumSet.range(Command.DEL, Command.IDENTIFIED_WRITE))));
            if (hasReports) {
                commands.addAll(List.of(Command.SETNEWER, Command.SETNEWER));
            }
            if (random.nextBoolean()) {
                commands.add(random.nextBoolean() ? Command.SET : Command.DEL);
            }
            keyClient = client.createMixedKeyClient(
                    key, new MixedKeyClient.Settings(hasReports, MixedWorkload.this::getMaxWriteTimeMillis));
            allClients.add(keyClient);
            client.addBackedUpKey(key, keyClient::beginBackupRead);
        }

        void sendPipeline(SimulatedNode coordinator) {
            if (openCallCount >= MAX_OPEN_CALLS_PER_KEY) {
                return;
            }
            MixedKeyClient.Pipeline pipeline = keyClient.openPipeline(coordinator);
            for (int count = random.nextInt(3) == 0 ? 1 + random.nextInt(MAX_PIPELINE_LENGTH) : 1; count > 0; count--) {
                Command command = drawElement(deleteCycles ? DELETE_CYCLE_COMMANDS : commands);
                if (command == Command.IDENTIFIED_WRITE) {
                    sendIdentifiedWrite(coordinator);
                } else {
                    boolean startedAlone = openCallCount == 0;
                    int callNumber = callCount + 1;
                    trackCall(
                            command.name(),
                            coordinator,
                            startCommand(command, pipeline),
                            () -> hasReports
                                    && !UNCONDITIONAL_COMMANDS.contains(command)
                                    && !(startedAlone && callNumber == callCount));
                }
            }
        }

        private Call startCommand(Command command, MixedKeyClient.Pipeline pipeline) {
            return switch (command) {
                case GET -> pipeline.startGet();
                case SCAN -> pipeline.startScan();
                case SET -> pipeline.startSet(drawExpiry());
                case DEL -> pipeline.startDelete();
                case SET_NX -> pipeline.startUpdate(keyClient.createSet().withNx(), drawExpiry());
                case SET_XX -> pipeline.startUpdate(keyClient.createSet().withXx(), drawExpiry());
                case SET_IFEQ -> pipeline.startUpdate(createCompareAndSet(), drawExpiry());
                case SET_GET ->
                    pipeline.startUpdate(
                            (random.nextBoolean() ? keyClient.createSet() : createCompareAndSet()).withGet(),
                            drawExpiry());
                case INCRBY -> pipeline.startUpdate(KeyCommand.createIncrement(drawElement(INCREMENTS)), Expiry.NONE);
                case APPEND -> pipeline.startUpdate(keyClient.createAppend(), Expiry.NONE);
                case WATCH, IDENTIFIED_WRITE ->
                    pipeline.startWatch(
                            random.nextLong(),
                            revision -> runOnRandomMember(
                                    MAX_WATCH_DURATION,
                                    node -> sendAttempts("revision condition", revision.createWrite(), node)));
                case SETNEWER -> pipeline.startReport(drawEventTimeMillis(), drawExpiry());
                case RESTOREREPORT -> pipeline.startRestore(drawEventTimeMillis());
                case RESETEVENTTIME -> pipeline.startReset();
            };
        }

        private KeyCommand createCompareAndSet() {
            String expectedValue = keyClient.getLastSeenValue();
            return expectedValue == null
                    ? keyClient.createSet().withNx()
                    : keyClient.createSet().withIfEq(expectedValue);
        }

        private Expiry drawExpiry() {
            return hasExpiries && random.nextBoolean()
                    ? Expiry.ofUnixTime(simulation.getTrueTimeMillis() + random.nextInt(MAX_TIME_TO_LIVE_MILLIS))
                    : Expiry.NONE;
        }

        /** Early reports are ahead of every write's time, so most of them must take effect. */
        private long drawEventTimeMillis() {
            return simulation.getTrueTimeMillis()
                    + (hasEarlyReports ? MAX_EVENT_LEAD_MILLIS : 0)
                    - random.nextInt(MAX_EVENT_AGE_MILLIS >> random.nextInt(11));
        }

        private void sendIdentifiedWrite(SimulatedNode coordinator) {
            KeyCommand command = switch (random.nextInt(3)) {
                case 0 -> keyClient.createAppend();
                case 1 -> keyClient.createSet().withNx();
                default -> createCompareAndSet();
            };
            // Only an id that is further ahead than the ballots has to raise one.
            long leadMillis = random.nextBoolean() ? 0 : random.nextInt(MAX_REQUEST_ID_LEAD_MILLIS);
            var requestId = new RequestId((simulation.getTrueTimeMillis() + leadMillis) * 1000, random.nextLong());
            sendAttempts("request id", keyClient.createIdentifiedWrite(command, requestId), coordinator);
        }

        private void sendAttempts(String name, MixedKeyClient.IdentifiedWrite write, SimulatedNode coordinator) {
            sendAttempt(name, write, coordinator, 1 + random.nextInt(MAX_ATTEMPT_COUNT));
        }

        /** The next attempt does not wait for the reply, and follows a success too. */
        private void sendAttempt(
                String name, MixedKeyClient.IdentifiedWrite write, SimulatedNode coordinator, int remainingCount) {
            Call call = write.startAttempt(coordinator, remainingCount == 1);
            trackCall(name, coordinator, call, () -> true);
            call.addListener(() -> counts.merge(
                    "mixed " + name + " applied",
                    call.getReply().equals(KeyReply.ofBoolean(true)) ? 1L : 0L,
                    Long::sum));
            if (remainingCount > 1) {
                runOnRandomMember(MAX_RESEND_DELAY, node -> sendAttempt(name, write, node, remainingCount - 1));
            }
        }
    }

    private final class HashKey extends TrackedKey {
        private final RandomHashCommands commands = new RandomHashCommands(random, simulation::getTrueTimeMillis);
        private final HashKeyClient keyClient;

        HashKey() {
            super("hash-" + hashClients.size());
            keyClient = client.createHashKeyClient(key, MixedWorkload.this::getMaxWriteTimeMillis);
            hashClients.add(keyClient);
            client.addBackedUpKey(key, keyClient::beginBackupRead);
        }

        void sendPipeline(SimulatedNode coordinator) {
            sendCommands(coordinator, commands.createPipeline());
        }

        private void sendCommands(SimulatedNode coordinator, List<HashCommand> pipeline) {
            if (!keyClient.getHistory().hasCapacity() || !Connections.canPropose(coordinator)) {
                return;
            }
            List<Call> calls = keyClient.startPipeline(coordinator, pipeline);
            for (int index = 0; index < calls.size(); index++) {
                trackCall(pipeline.get(index).getName(), coordinator, calls.get(index), () -> false);
            }
            if (pipeline.getLast() instanceof HashCommand.Watch(int watchId)) {
                calls.getLast().addListener(() -> {
                    if (calls.getLast().isSuccessful()) {
                        runOnRandomMember(
                                random.nextInt(4) == 0 ? MAX_WATCH_DURATION : MAX_BURST_DURATION,
                                node -> sendCommands(node, List.of(commands.createBlock(watchId))));
                    }
                });
            }
        }
    }

    /** Counts the calls of a key, and tells the workload which of their failures are allowed. */
    private abstract class TrackedKey {
        final Key key;
        int callCount;
        int openCallCount;

        /** The conditional writes of each coordinator that are in progress, and when the last one ended UNCERTAIN. */
        private final IdentityHashMap<SimulatedNode, Integer> openConditionalCounts = new IdentityHashMap<>();

        private final IdentityHashMap<SimulatedNode, Long> lastUncertainNanos = new IdentityHashMap<>();

        TrackedKey(String name) {
            key = Key.of(name);
        }

        /**
         * A blind write can hide whether a proposal took effect, which then ends as UNCERTAIN without a fault. That is
         * allowed only long before the deadline, and only if {@code mayBeHidden}: for a write with a request id, and for a
         * conditional one that overlaps other calls on a key with reports. A read of its batch may get NOQUORUM.
         */
        final void trackCall(String name, SimulatedNode coordinator, Call call, BooleanSupplier mayBeHidden) {
            openCallCount++;
            callCount++;
            call.setDescription("%s of %s from %s"
                    .formatted(name, key, simulation.getScheduler().getTime()));
            long startNanos = simulation.getScheduler().getTimeNanos();
            boolean needsUpgrade = !Connections.canPropose(coordinator) && !COMMANDS_OF_LEVEL_4.contains(name);
            int conditionalCount = READS.contains(name) || name.equals("SCAN") || BLIND_WRITES.contains(name) ? 0 : 1;
            openConditionalCounts.merge(coordinator, conditionalCount, Integer::sum);
            call.addListener(() -> {
                openCallCount--;
                openConditionalCounts.merge(coordinator, -conditionalCount, Integer::sum);
                if (conditionalCount > 0 && call.getOutcome() == Outcome.UNCERTAIN) {
                    lastUncertainNanos.put(
                            coordinator, simulation.getScheduler().getTimeNanos());
                }
                counts.merge("mixed %s %s".formatted(name, call.getOutcome()), 1L, Long::sum);
            });
            workload.trackCall(coordinator, call, conditionalCount == 0 ? List.of() : List.of(key), () -> {
                RequestException failure = call.getFailure();
                if (needsUpgrade && failure != null && failure.getKind() == RequestException.Kind.ERR) {
                    return true;
                }
                long nowNanos = simulation.getScheduler().getTimeNanos();
                boolean sharesFailure = READS.contains(name)
                        && (openConditionalCounts.getOrDefault(coordinator, 0) > 0
                                || lastUncertainNanos.getOrDefault(coordinator, -1L) == nowNanos);
                return failure != null
                        && failure.getKind()
                                == (sharesFailure ? RequestException.Kind.NOQUORUM : RequestException.Kind.UNCERTAIN)
                        && mayBeHidden.getAsBoolean()
                        && nowNanos - startNanos < getEarlyReplyLimitNanos(coordinator, startNanos);
            });
        }

        /**
         * A call may wait behind a batch at a silent home for half of its timeout, and then behind others. Its limit still
         * precedes every timeout of a query, which comes at 2/3 at a coordinator and 1/32 earlier at a home.
         */
        private long getEarlyReplyLimitNanos(SimulatedNode coordinator, long startNanos) {
            long timeoutNanos = nodes.getSettings()
                    .protocol()
                    .replication()
                    .requestTimeout()
                    .toNanos();
            return timeoutNanos / 2 + (workload.hasWaitedForHome(coordinator, key, startNanos) ? timeoutNanos / 8 : 0);
        }
    }
}
