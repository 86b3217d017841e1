package dev.tessaline.simulator.client;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.WriteResult;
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
import java.util.ArrayList;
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
 * Compares keys with a {@link ReportModel}, which requires that the clocks of at most one rack are wrong. Each step of a key sends one write
 * or two concurrent ones, and then a read. The first failed request ends the key.
 */
final class ReportOrderChecker {
    private static final Duration KEY_INTERVAL = Duration.ofSeconds(1);
    private static final int STEP_COUNT = 12;
    private static final int MAX_EVENT_AGE_MILLIS = 20_000;
    private static final int MAX_EVENT_LEAD_MILLIS = 60_000;
    private static final long MAX_STEP_DELAY_NANOS = Duration.ofSeconds(8).toNanos();
    private static final long MAX_OVERLAP_DELAY_NANOS = Duration.ofMillis(64).toNanos();

    private final NodeRegistry nodes;
    private final Simulation simulation;
    private final CheckedClient client;
    private final BooleanSupplier isStopped;
    private final RandomGenerator random;
    private int keyCount;

    private enum Command {
        SETNEWER,
        RESTOREREPORT,
        SET,
        DEL,
        JOB
    }

    /** The effect of a write that has succeeded. */
    private interface Transition extends Function<ReportModel, List<ReportModel>> {}

    ReportOrderChecker(NodeRegistry nodes, CheckedClient client, BooleanSupplier isStopped) {
        this.nodes = nodes;
        this.simulation = nodes.getSimulation();
        this.client = client;
        this.isStopped = isStopped;
        this.random = simulation.createRandom();
    }

    void startKeys() {
        if (!isStopped.getAsBoolean()) {
            new KeyHistory(Key.of("ordered-" + keyCount++)).startStep(STEP_COUNT);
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

    private final class KeyHistory {
        private final Key key;
        private final List<EventTimeWrite> reports = new ArrayList<>();
        private final List<String> events = new ArrayList<>();
        private List<ReportModel> states = List.of(ReportModel.INITIAL);
        private byte valueCount;

        KeyHistory(Key key) {
            this.key = key;
        }

        void startStep(int remainingCount) {
            List<Command> commands = drawCommands();
            List<Transition> transitions = new ArrayList<>();
            Completion onWritten = Completions.joinAll(commands.size(), _ -> {
                states = states.stream()
                        .flatMap(state -> Stream.concat(
                                applyInOrder(state, transitions), applyInOrder(state, transitions.reversed())))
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

        /** Omits the known issues: three concurrent writes, and a first report that overlaps another kind of write. */
        private List<Command> drawCommands() {
            List<Command> choices = List.of(
                    Command.SETNEWER,
                    Command.SETNEWER,
                    Command.SETNEWER,
                    Command.RESTOREREPORT,
                    Command.SET,
                    Command.DEL,
                    Command.DEL,
                    Command.JOB);
            Command command = choices.get(random.nextInt(choices.size()));
            boolean mayOverlap = command == Command.SETNEWER
                    || command == Command.RESTOREREPORT
                    || states.stream().allMatch(ReportModel::hasReportHistory);
            return !mayOverlap || random.nextBoolean() ? List.of(command) : List.of(command, Command.SETNEWER);
        }

        private static Stream<ReportModel> applyInOrder(ReportModel state, List<Transition> transitions) {
            Stream<ReportModel> results = Stream.of(state);
            for (Transition transition : transitions) {
                results = results.flatMap(previous -> transition.apply(previous).stream());
            }
            return results;
        }

        private void sendWrite(Command command, Consumer<Transition> onSuccess) {
            if (command == Command.SETNEWER || command == Command.RESTOREREPORT) {
                sendReport(command, drawReport(), onSuccess);
                return;
            }
            byte[] value = {command == Command.DEL ? ReportModel.ABSENT : ++valueCount};
            long startMillis = simulation.getTrueTimeMillis();
            events.add("%s %d at %d".formatted(command, value[0], startMillis));
            Runnable onWritten = () -> {
                long backdatingMillis = command == Command.JOB ? 3100 : 0;
                long latestMillis = simulation.getTrueTimeMillis() + TimeChecker.TOLERANCE_MILLIS;
                onSuccess.accept(state -> state.applyWrite(
                        value[0],
                        startMillis
                                - backdatingMillis
                                - (state.hasReportHistory() && command != Command.JOB
                                        ? TimeChecker.TOLERANCE_MILLIS
                                        : TimeChecker.PLAIN_WRITE_TOLERANCE_MILLIS),
                        latestMillis));
            };
            switch (command) {
                case SET ->
                    ReportOrderChecker.this.<WriteResult>sendRequest(
                            (service, call) -> service.set(key, value, Expiry.NONE, call), _ -> onWritten.run());
                case DEL ->
                    ReportOrderChecker.this.<WriteResult>sendRequest(
                            (service, call) -> service.delete(key, call), _ -> onWritten.run());
                default -> startJob(value, onWritten);
            }
        }

        private void startJob(byte[] value, Runnable onWritten) {
            var record = new VersionedValue(
                    new Version(1, WriteKind.PLAIN.createWriteId(0)), value, VersionedValue.NO_EXPIRY);
            var job = new SimulatedJob(
                    random.nextBoolean() ? SimulatedJob.Kind.IMPORT : SimulatedJob.Kind.RESTORE,
                    new KeyedValue(key, record),
                    client,
                    (_, permit) -> permit.run(),
                    _ -> onWritten.run());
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
            if (command == Command.SETNEWER) {
                ReportOrderChecker.this.<WriteResult>sendRequest(
                        (service, call) -> service.setNewer(key, report, call),
                        _ -> onSuccess.accept(state -> state.applyReport(valueId, report.eventTimeMillis())));
            } else {
                client.getConnections().announceReportRestore(key);
                ReportOrderChecker.this.<Boolean>sendRequest(
                        (service, call) -> service.restoreReport(key, report, call),
                        _ -> onSuccess.accept(state -> state.applyRestore(valueId, report.eventTimeMillis())));
            }
        }

        private void checkValue(int remainingCount) {
            ReportOrderChecker.this.<@Nullable VersionedValue>sendRequest(
                    (service, call) -> service.get(key, call), found -> {
                        int valueId = found == null ? ReportModel.ABSENT : Objects.requireNonNull(found.value())[0];
                        events.add("GET returns " + valueId);
                        if (states.stream().noneMatch(state -> state.valueId() == valueId)) {
                            throw new CheckFailure(
                                    Check.REPORT_ORDER,
                                    "key %s must be one of %s, but holds %s after %s"
                                            .formatted(key, states, found, events));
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
