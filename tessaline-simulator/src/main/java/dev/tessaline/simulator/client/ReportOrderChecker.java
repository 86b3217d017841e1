package dev.tessaline.simulator.client;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.Simulation;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares keys with a {@link ReportModel}, which requires that the clocks of at most one rack are wrong. Each step of a key sends up to
 * three concurrent writes, and then a read. The first failed request ends the key. A key that was set under wrong clocks must
 * refuse reports until it is reset, and no other key may refuse one.
 */
final class ReportOrderChecker {
    private static final Duration KEY_INTERVAL = Duration.ofSeconds(1);
    private static final int STEP_COUNT = 12;

    private static final int MAX_CONCURRENT_WRITE_COUNT = 3;
    private static final int MAX_EVENT_AGE_MILLIS = 20_000;
    private static final int MAX_EVENT_LEAD_MILLIS = 60_000;
    private static final long MAX_STEP_DELAY_NANOS = Duration.ofSeconds(8).toNanos();
    private static final long MAX_OVERLAP_DELAY_NANOS = Duration.ofMillis(64).toNanos();

    private final NodeRegistry nodes;
    private final Simulation simulation;
    private final CheckedClient client;
    private final BooleanSupplier isStopped;
    private final RandomGenerator random;
    private final Deque<Key> wrongFloorKeys;
    private int keyCount;

    private enum Command {
        SETNEWER,
        RESTOREREPORT,
        SET,
        DEL,
        SET_GET,
        RESETEVENTTIME,
        JOB
    }

    /** The effect of a write that has succeeded. */
    private interface Transition extends Function<ReportModel, List<ReportModel>> {}

    ReportOrderChecker(NodeRegistry nodes, CheckedClient client, BooleanSupplier isStopped, List<Key> wrongFloorKeys) {
        this.wrongFloorKeys = new ArrayDeque<>(wrongFloorKeys);
        this.nodes = nodes;
        this.simulation = nodes.getSimulation();
        this.client = client;
        this.isStopped = isStopped;
        this.random = simulation.createRandom();
    }

    void startKeys() {
        if (!isStopped.getAsBoolean()) {
            new KeyHistory(Key.of("ordered-" + keyCount++)).startStep(STEP_COUNT);
            if (!wrongFloorKeys.isEmpty()) {
                new KeyHistory(wrongFloorKeys.remove()).checkWrongFloor();
            }
            simulation.getScheduler().schedule(KEY_INTERVAL, this::startKeys);
        }
    }

    /** Every order of magnitude down to a thousandth of {@code maxNanos} is likely. */
    private void runAfterRandomDelay(long maxNanos, Runnable action) {
        simulation.getScheduler().schedule(Duration.ofNanos(random.nextLong(maxNanos >> random.nextInt(11))), action);
    }

    private void runOnRandomMember(Consumer<SimulatedNode> action) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        if (!isStopped.getAsBoolean() && !members.isEmpty()) {
            action.accept(members.get(random.nextInt(members.size())));
        }
    }

    private <T extends @Nullable Object> void sendRequest(
            BiConsumer<KeyValueService, ClientCall<T>> request, Consumer<T> onSuccess) {
        runOnRandomMember(node ->
                client.getConnections().<T>sendRequest(node, new Call(HistoryChecker.ABSENT), request, onSuccess));
    }

    private static Stream<ReportModel> applyInAnyOrder(ReportModel state, List<Transition> transitions) {
        if (transitions.isEmpty()) {
            return Stream.of(state);
        }
        return transitions.stream().flatMap(first -> {
            List<Transition> others = new ArrayList<>(transitions);
            others.remove(first);
            return first.apply(state).stream().flatMap(next -> applyInAnyOrder(next, others));
        });
    }

    private final class KeyHistory {
        private final Key key;
        private final List<EventTimeWrite> reports = new ArrayList<>();
        private final List<String> events = new ArrayList<>();
        private List<ReportModel> states = List.of(ReportModel.INITIAL);
        private byte valueCount;

        KeyHistory(Key key) {
            this.key = key;
        }

        /** No write but a reset lowers the floor, so a report is refused after a SET too. */
        void checkWrongFloor() {
            sendWrite(Command.SET, set -> {
                states = set.apply(ReportModel.INITIAL);
                var report = new EventTimeWrite(simulation.getTrueTimeMillis(), new byte[] {++valueCount});
                sendCheckedRequest(
                        (KeyValueService service, ClientCall<WriteResult> call) -> service.setNewer(key, report, call),
                        _ -> failCheck("took a report under a floor far in the future"),
                        this::resetWrongFloor);
            });
        }

        private void resetWrongFloor() {
            long startMillis = simulation.getTrueTimeMillis();
            events.add("RESETEVENTTIME at " + startMillis);
            ReportOrderChecker.this.<Boolean>sendRequest(
                    (service, call) -> service.resetEventTime(key, call), lowered -> {
                        if (!lowered) {
                            failCheck("kept a floor far in the future");
                        }
                        states = ReportModel.INITIAL.applyWrite(
                                states.getFirst().valueId(),
                                startMillis - TimeChecker.PLAIN_WRITE_TOLERANCE_MILLIS,
                                simulation.getTrueTimeMillis() + TimeChecker.TOLERANCE_MILLIS);
                        checkValue(STEP_COUNT);
                    });
        }

        /** Sends a report, and runs {@code onError} if it gets ERR. */
        private <T> void sendCheckedRequest(
                BiConsumer<KeyValueService, ClientCall<T>> request, Consumer<T> onSuccess, Runnable onError) {
            Call call = new Call(HistoryChecker.ABSENT);
            call.addListener(() -> {
                RequestException failure = call.getFailure();
                if (failure != null && failure.getKind() == RequestException.Kind.ERR) {
                    events.add("ERR " + failure.getMessage());
                    onError.run();
                }
            });
            client.getConnections().announceReportRestore(key);
            runOnRandomMember(node -> client.getConnections().sendRequest(node, call, request, onSuccess));
        }

        private void failCheck(String defect) {
            throw new CheckFailure(Check.REPORT_ORDER, "key %s %s after %s".formatted(key, defect, events));
        }

        void startStep(int remainingCount) {
            List<Command> commands = drawCommands();
            List<Transition> transitions = new ArrayList<>();
            Completion onWritten = Completions.joinAll(commands.size(), _ -> {
                states = states.stream()
                        .flatMap(state -> applyInAnyOrder(state, transitions))
                        .distinct()
                        .toList();
                checkValue(remainingCount - 1);
            });
            Consumer<Transition> onSuccess = transition -> {
                transitions.add(transition);
                onWritten.onComplete(null);
            };
            commands.forEach(
                    command -> runAfterRandomDelay(MAX_OVERLAP_DELAY_NANOS, () -> sendWrite(command, onSuccess)));
        }

        private List<Command> drawCommands() {
            List<Command> choices = new ArrayList<>(List.of(Command.values()));
            choices.addAll(List.of(Command.SETNEWER, Command.SETNEWER, Command.SETNEWER, Command.DEL));
            int count = random.nextBoolean() ? 1 : random.nextInt(2, MAX_CONCURRENT_WRITE_COUNT + 1);
            return random.ints(count, 0, choices.size()).mapToObj(choices::get).toList();
        }

        private void sendWrite(Command command, Consumer<Transition> onSuccess) {
            if (command == Command.SETNEWER || command == Command.RESTOREREPORT) {
                sendReport(command, drawReport(), onSuccess);
                return;
            }
            if (command == Command.RESETEVENTTIME) {
                events.add(command.name());
                ReportOrderChecker.this.<Boolean>sendRequest(
                        (service, call) -> service.resetEventTime(key, call), lowered -> {
                            if (lowered) {
                                failCheck("lowered a valid floor");
                            }
                            onSuccess.accept(state -> List.of(state));
                        });
                return;
            }
            byte[] value = {command == Command.DEL ? ReportModel.ABSENT : ++valueCount};
            long startMillis = simulation.getTrueTimeMillis();
            events.add("%s %d at %d".formatted(command, value[0], startMillis));
            Consumer<Boolean> onWritten = fromBackup -> {
                long latestMillis = simulation.getTrueTimeMillis() + TimeChecker.TOLERANCE_MILLIS;
                onSuccess.accept(state -> state
                        .applyWrite(
                                value[0],
                                startMillis
                                        - (state.hasReportHistory()
                                                ? TimeChecker.TOLERANCE_MILLIS
                                                : TimeChecker.PLAIN_WRITE_TOLERANCE_MILLIS),
                                latestMillis)
                        .stream()
                        .map(next -> fromBackup ? next.withValueFromBackup() : next)
                        .toList());
            };
            switch (command) {
                case SET ->
                    ReportOrderChecker.this.<WriteResult>sendRequest(
                            (service, call) -> service.set(key, value, Expiry.NONE, call),
                            _ -> onWritten.accept(false));
                case DEL ->
                    ReportOrderChecker.this.<WriteResult>sendRequest(
                            (service, call) -> service.delete(key, call), _ -> onWritten.accept(false));
                case SET_GET ->
                    ReportOrderChecker.this.<UpdateResult>sendRequest(
                            (service, call) -> service.update(
                                    key, new ConditionalSet(value, Condition.ALWAYS, Expiry.NONE, true), call),
                            _ -> onWritten.accept(false));
                default -> startJob(value, onWritten);
            }
        }

        private void startJob(byte[] value, Consumer<Boolean> onWritten) {
            var record = new VersionedValue(
                    new Version(1, WriteKind.PLAIN.createWriteId(0)), value, VersionedValue.NO_EXPIRY);
            SimulatedJob.Kind kind = random.nextBoolean() ? SimulatedJob.Kind.IMPORT : SimulatedJob.Kind.RESTORE;
            var job = new SimulatedJob(
                    kind,
                    new KeyedValue(key, record),
                    client,
                    (_, permit) -> permit.run(),
                    _ -> onWritten.accept(kind == SimulatedJob.Kind.RESTORE));
            runOnRandomMember(job::startTask);
        }

        /** Returns a new report, a repetition, or another value with the event time of an earlier report. */
        private EventTimeWrite drawReport() {
            long eventTimeMillis =
                    simulation.getTrueTimeMillis() + random.nextInt(-MAX_EVENT_AGE_MILLIS, MAX_EVENT_LEAD_MILLIS);
            if (!reports.isEmpty() && random.nextBoolean()) {
                EventTimeWrite earlier = reports.get(reports.size() - 1 - random.nextInt(Math.min(3, reports.size())));
                if (random.nextBoolean()) {
                    return earlier;
                }
                eventTimeMillis = earlier.eventTimeMillis() + random.nextInt(2);
            }
            reports.add(new EventTimeWrite(eventTimeMillis, new byte[] {++valueCount}));
            return reports.getLast();
        }

        private void sendReport(Command command, EventTimeWrite report, Consumer<Transition> onSuccess) {
            int valueId = report.value()[0];
            events.add("%s %d with event time %d".formatted(command, valueId, report.eventTimeMillis()));
            Runnable onError = () -> failCheck("refused a report");
            if (command == Command.SETNEWER) {
                this.<WriteResult>sendCheckedRequest(
                        (service, call) -> service.setNewer(key, report, call),
                        _ -> onSuccess.accept(state -> state.applyReport(valueId, report.eventTimeMillis())),
                        onError);
            } else {
                this.<Boolean>sendCheckedRequest(
                        (service, call) -> service.restoreReport(key, report, call),
                        restored ->
                                onSuccess.accept(state -> state.applyRestore(valueId, report.eventTimeMillis()).stream()
                                        .filter(next -> restored ? next.valueId() == valueId : next.equals(state))
                                        .toList()),
                        onError);
            }
        }

        private void checkValue(int remainingCount) {
            ReportOrderChecker.this.<@Nullable VersionedValue>sendRequest(
                    (service, call) -> service.get(key, call), found -> {
                        int valueId = found == null ? ReportModel.ABSENT : Objects.requireNonNull(found.value())[0];
                        events.add("GET returns " + valueId);
                        if (states.stream().noneMatch(state -> state.valueId() == valueId)) {
                            failCheck("must be one of %s, but holds %s".formatted(states, found));
                        }
                        states = states.stream()
                                .filter(state -> state.valueId() == valueId)
                                .toList();
                        if (remainingCount > 0) {
                            runAfterRandomDelay(MAX_STEP_DELAY_NANOS, () -> startStep(remainingCount));
                        }
                    });
        }
    }
}
