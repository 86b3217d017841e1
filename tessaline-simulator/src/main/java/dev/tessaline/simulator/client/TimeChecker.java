package dev.tessaline.simulator.client;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.Simulation;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Compares the answers that depend on the time with true time. Each sequence of requests has a key of its own, sends every
 * request through a random member, and ends at its first failed request.
 */
final class TimeChecker {
    /** The documented tolerance of 1 s, and the duration of a round trip. */
    static final long TOLERANCE_MILLIS = 1100;

    /** While the time is only bounded, a SET of a key without a report may count as made up to 2.4 s early. */
    static final long PLAIN_WRITE_TOLERANCE_MILLIS = 2500;

    private static final long TIME_TO_LIVE_MILLIS = 8000;
    private static final int READS_PER_EXPIRING_KEY = 4;
    private static final long MAX_LEAD_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final Duration SEQUENCE_INTERVAL = Duration.ofMillis(500);
    private static final byte[] VALUE = {1};

    private final NodeRegistry nodes;
    private final Simulation simulation;
    private final Connections connections;
    private final BooleanSupplier isStopped;
    private final RandomGenerator random;
    private int keyCount;

    TimeChecker(NodeRegistry nodes, Connections connections, BooleanSupplier isStopped) {
        this.nodes = nodes;
        this.simulation = nodes.getSimulation();
        this.connections = connections;
        this.isStopped = isStopped;
        this.random = simulation.createRandom();
    }

    void startSequences() {
        if (isStopped.getAsBoolean()) {
            return;
        }
        Key key = Key.of("timed-" + keyCount++);
        switch (random.nextInt(5)) {
            case 0 -> checkLead(key);
            case 1 -> checkReportOrder(key);
            case 2 -> checkFirstReportOrder(key);
            default -> checkExpiry(key);
        }
        simulation.getScheduler().schedule(SEQUENCE_INTERVAL, this::startSequences);
    }

    private void checkExpiry(Key key) {
        long earliestMillis = simulation.getTrueTimeMillis() + TIME_TO_LIVE_MILLIS - TOLERANCE_MILLIS;
        Expiry expiry = Expiry.ofTimeToLive(TIME_TO_LIVE_MILLIS);
        Runnable onWritten = () -> {
            long latestMillis = simulation.getTrueTimeMillis() + TIME_TO_LIVE_MILLIS + TOLERANCE_MILLIS;
            for (int index = 0; index < READS_PER_EXPIRING_KEY; index++) {
                runAfter(
                        random.nextLong(2 * TIME_TO_LIVE_MILLIS),
                        () -> checkExpiresBetween(key, earliestMillis, latestMillis));
            }
        };
        if (random.nextBoolean()) {
            this.<WriteResult>sendRequest(
                    (service, call) -> service.set(key, VALUE, expiry, call), _ -> onWritten.run());
        } else {
            var update = new ConditionalSet(VALUE, Condition.IF_ABSENT, expiry, false);
            this.<UpdateResult>sendRequest((service, call) -> service.update(key, update, call), _ -> onWritten.run());
        }
    }

    private void checkExpiresBetween(Key key, long earliestMillis, long latestMillis) {
        long startMillis = simulation.getTrueTimeMillis();
        readPresence(key, present -> {
            if (present ? startMillis > latestMillis : simulation.getTrueTimeMillis() < earliestMillis) {
                throw new CheckFailure(
                        Check.EXPIRY_TIME,
                        "key %s must expire in [%d, %d], but was %s at %d"
                                .formatted(
                                        key,
                                        earliestMillis,
                                        latestMillis,
                                        present ? "present" : "absent",
                                        startMillis));
            }
        });
    }

    /** Sends a report, a DEL, and then a report from just before or just after the DEL. */
    private void checkReportOrder(Key key) {
        long beforeDeleteMillis = simulation.getTrueTimeMillis() - TOLERANCE_MILLIS;
        boolean later = random.nextBoolean();
        Consumer<Boolean> checkPresence = present -> {
            if (present != later) {
                throw new CheckFailure(
                        Check.REPORT_ORDER,
                        "key %s %s its DEL"
                                .formatted(key, later ? "ignored a report from after" : "took a report from before"));
            }
        };
        Consumer<WriteResult> onDeleted = _ -> sendReport(
                key,
                later ? simulation.getTrueTimeMillis() + TOLERANCE_MILLIS : beforeDeleteMillis,
                () -> readPresence(key, checkPresence));
        sendReport(
                key,
                beforeDeleteMillis - 1,
                () -> sendRequest((service, call) -> service.delete(key, call), onDeleted));
    }

    /** Sends a SET, and then the key's first report, from just before the SET. */
    private void checkFirstReportOrder(Key key) {
        long beforeSetMillis = simulation.getTrueTimeMillis() - PLAIN_WRITE_TOLERANCE_MILLIS;
        Runnable checkValue =
                () -> this.<@Nullable VersionedValue>sendRequest((service, call) -> service.get(key, call), value -> {
                    if (value != null && value.getEventTimeMillis().isPresent()) {
                        throw new CheckFailure(
                                Check.REPORT_ORDER, "key %s took a report from before its SET".formatted(key));
                    }
                });
        this.<WriteResult>sendRequest(
                (service, call) -> service.set(key, VALUE, Expiry.NONE, call),
                _ -> sendReport(key, beforeSetMillis, checkValue));
    }

    private void checkLead(Key key) {
        long startMillis = simulation.getTrueTimeMillis();
        long leadMillis = random.nextLong(2 * MAX_LEAD_MILLIS);
        Call call = sendReport(key, startMillis + leadMillis, () -> {});
        call.addListener(() -> {
            long finalLeadMillis = startMillis + leadMillis - simulation.getTrueTimeMillis();
            boolean refused = call.getFailure() != null && call.getFailure().getKind() == RequestException.Kind.ERR;
            if ((refused && leadMillis < MAX_LEAD_MILLIS - TOLERANCE_MILLIS)
                    || (call.isSuccessful() && finalLeadMillis > MAX_LEAD_MILLIS + TOLERANCE_MILLIS)) {
                throw new CheckFailure(
                        Check.EVENT_TIME_LEAD,
                        "a report of key %s with a lead of %d ms ended as %s"
                                .formatted(key, leadMillis, call.getOutcome()));
            }
        });
    }

    private Call sendReport(Key key, long eventTimeMillis, Runnable onSuccess) {
        connections.announceReportRestore(key);
        return this.<WriteResult>sendRequest(
                (service, call) -> service.setNewer(key, new EventTimeWrite(eventTimeMillis, VALUE), call),
                _ -> onSuccess.run());
    }

    private void readPresence(Key key, Consumer<Boolean> onResult) {
        if (random.nextInt(3) == 0) {
            var update = new ConditionalSet(VALUE, Condition.IF_PRESENT, null, false);
            this.<UpdateResult>sendRequest(
                    (service, call) -> service.update(key, update, call),
                    result -> onResult.accept(result.number() == 1));
        } else if (random.nextBoolean()) {
            this.<@Nullable VersionedValue>sendRequest(
                    (service, call) -> service.get(key, call), value -> onResult.accept(value != null));
        } else {
            this.<ScanPage>sendRequest(
                    (service, call) -> service.scan(new TokenRange(key.getToken(), Long.MAX_VALUE), 1, call),
                    page -> onResult.accept(page.keys().contains(key)));
        }
    }

    private <T extends @Nullable Object> Call sendRequest(
            BiConsumer<KeyValueService, ClientCall<T>> request, Consumer<T> onSuccess) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        Call call = new Call(HistoryChecker.ABSENT);
        if (!isStopped.getAsBoolean() && !members.isEmpty()) {
            connections.<T>sendRequest(members.get(random.nextInt(members.size())), call, request, onSuccess);
        }
        return call;
    }

    private void runAfter(long delayMillis, Runnable action) {
        simulation.getScheduler().schedule(Duration.ofMillis(delayMillis), action);
    }
}
