package dev.tessaline.simulator.client;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes keys as {@code backup restore --match} and {@code import} do, while the nodes that do the work pause or get their permits
 * late. Once a job has succeeded or given up, it writes the key again, and checks that this write stays. Clients also write
 * during some jobs, and a restore whose times end before such a write must leave it. Other jobs miss
 * their last reply, and must leave the writes that precede their next attempt.
 */
public final class RestoreClient implements NodeObserver {
    /** After {@link #stop}, every delayed permit arrives and takes effect within this time. */
    public static final Duration MAX_DRAIN_DURATION = Duration.ofSeconds(12);

    private static final int MAX_INTERVAL_MILLIS = 4000;
    private static final int MAX_TASK_COUNT = 3;
    private static final int MAX_JOB_COUNT = 4;
    private static final int MAX_PERMIT_DELAY_MILLIS = 8000;
    private static final int MAX_EVENT_TIME_LEAD_MILLIS = 120_000;
    private static final int READ_COUNT_AFTER_PAUSES = 3;

    /** A key's history keeps a request id for eight changes and ten seconds. */
    private static final int MAX_APPEND_COUNT = 14;

    private static final int MAX_RESEND_DELAY_MILLIS = 30_000;

    private final NodeRegistry nodes;
    private final CheckedClient client;
    private final Connections connections;
    private final Function<SimulatedNode, Duration> pauser;
    private final Scheduler scheduler;
    private final RandomGenerator random;

    /** Separate, so that the histories with concurrent writes shift no draw of the others. */
    private final RandomGenerator concurrentWriteRandom;

    private final RandomGenerator resendRandom;

    /** The write times that replicas have stored for each value, of the keys whose restores have exact times. */
    private final Map<Key, Map<ByteBuffer, LongSummaryStatistics>> writeTimesByKey = new HashMap<>();

    private int keyCount;
    private long checkedReadCount;
    private boolean clusterTimeCorrect;
    private boolean stopped;
    private boolean dataLost;

    /** {@code pauser} may pause a node, and returns for how long. */
    public RestoreClient(NodeRegistry nodes, CheckedClient client, Function<SimulatedNode, Duration> pauser) {
        this.nodes = nodes;
        this.client = client;
        this.connections = client.getConnections();
        this.pauser = pauser;
        this.scheduler = nodes.getSimulation().getScheduler();
        this.random = nodes.getSimulation().createRandom();
        this.concurrentWriteRandom = new SplittableRandom(nodes.getSimulation().getSeed());
        this.resendRandom = new SplittableRandom(~nodes.getSimulation().getSeed());
    }

    /** Tells whether the clocks of at most one rack are wrong. */
    public void setClusterTimeCorrect(boolean clusterTimeCorrect) {
        this.clusterTimeCorrect = clusterTimeCorrect;
    }

    public void start() {
        nodes.addObserver(this);
        startNextKey();
    }

    /** Starts no further key or pause. The keys in progress are still checked. */
    public void stop() {
        stopped = true;
    }

    public long getCheckedReadCount() {
        return checkedReadCount;
    }

    @Override
    public void onDataLossAccepted() {
        dataLost = true;
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        Map<ByteBuffer, LongSummaryStatistics> writeTimes = writeTimesByKey.get(record.key());
        byte[] value = record.value().value();
        if (writeTimes != null && value != null) {
            writeTimes
                    .computeIfAbsent(ByteBuffer.wrap(value), _ -> new LongSummaryStatistics())
                    .accept(record.value().getWriteInfo().writeTimeMicros());
        }
    }

    private void startNextKey() {
        if (!stopped) {
            new KeyHistory(Key.of("restored-" + keyCount), random).start();
            KeyHistory resent = new KeyHistory(Key.of("resent-" + keyCount), resendRandom);
            if (resendRandom.nextInt(3) == 0) {
                resent.writeDuringRestoreWithExactTime();
            } else {
                resent.writeBeforeResend();
            }
            new KeyHistory(Key.of("concurrent-" + keyCount++), concurrentWriteRandom).startConcurrentWrite();
            scheduler.schedule(drawInterval(random), this::startNextKey);
        }
    }

    private static Duration drawInterval(RandomGenerator random) {
        return Duration.ofMillis(random.nextInt(MAX_INTERVAL_MILLIS));
    }

    /** The writes of one key. A client's write that fails ends it, because that may take effect at any later time. */
    private final class KeyHistory {
        private final Key key;
        private final RandomGenerator random;
        private boolean concurrent;
        private Duration pauseEndTime = Duration.ZERO;
        private final List<VersionedValue> backups = new ArrayList<>();
        private byte valueCount;
        private int jobCount;

        KeyHistory(Key key, RandomGenerator random) {
            this.key = key;
            this.random = random;
        }

        private Optional<SimulatedNode> drawNode() {
            List<SimulatedNode> members = nodes.getRunningMembers();
            return members.isEmpty() || dataLost
                    ? Optional.empty()
                    : Optional.of(members.get(random.nextInt(members.size())));
        }

        private <T extends @Nullable Object> void sendRequest(
                BiConsumer<KeyValueService, ClientCall<T>> request, Consumer<T> onSuccess) {
            drawNode().ifPresent(node -> connections.<T>sendRequest(node, new Call(0), request, onSuccess));
        }

        void start() {
            Runnable startJob = () -> startJob(_ -> writeAfterJob());
            long futureMillis = nodes.getSimulation().getTrueTimeMillis() + random.nextInt(MAX_EVENT_TIME_LEAD_MILLIS);
            switch (random.nextInt(5)) {
                case 0 -> startJob.run();
                case 1 -> writeValue(null, startJob);
                case 2 -> writeValue(createValue(), startJob);
                case 3 -> startJob(_ -> startJob.run());
                default -> sendReport(futureMillis, startJob);
            }
        }

        void startConcurrentWrite() {
            concurrent = true;
            switch (random.nextInt(3)) {
                case 0 -> writeDuringJob();
                case 1 -> writeAfterReadingJobValue();
                default -> writeValue(createValue(), this::writeDuringLimitedRestore);
            }
        }

        /** The times of the restore end at the write time of a SET, whatever the clocks say. One with a later time stays. */
        void writeDuringRestoreWithExactTime() {
            Map<ByteBuffer, LongSummaryStatistics> writeTimes = new HashMap<>();
            writeTimesByKey.put(key, writeTimes);
            Function<byte[], LongSummaryStatistics> timesGetter =
                    value -> Objects.requireNonNull(writeTimes.get(ByteBuffer.wrap(value)));
            byte[] firstValue = createValue();
            byte[] value = createValue();
            writeValue(firstValue, () -> {
                long changedBeforeMicros = timesGetter.apply(firstValue).getMax();
                writeDuringLimitedRestore(
                        changedBeforeMicros,
                        value,
                        () -> timesGetter.apply(value).getMin() > changedBeforeMicros);
            });
        }

        /** The job misses the reply to its write, and tries again after a DEL, or after APPENDs that fill the key's history. */
        void writeBeforeResend() {
            VersionedValue record = createRecord();
            // The start time of a restore must be a cluster time.
            var job = new SimulatedJob(
                    clusterTimeCorrect ? drawKind() : SimulatedJob.Kind.IMPORT,
                    new KeyedValue(key, record),
                    client,
                    (_, permit) -> permit.run(),
                    _ -> {});
            job.setStartTime(nodes.getSimulation().getTrueTimeMillis() * 1000);
            job.dropLastReply(() -> {
                if (random.nextBoolean()) {
                    writeValue(
                            null,
                            () -> scheduler.schedule(
                                    Duration.ofMillis(random.nextInt(MAX_RESEND_DELAY_MILLIS)),
                                    () -> resendWrite(job, null)));
                } else {
                    appendBytes(job, Objects.requireNonNull(record.value()), 1 + random.nextInt(MAX_APPEND_COUNT));
                }
            });
            drawNode().ifPresent(job::startTask);
        }

        /** Each APPEND has a request id, so that it keeps its entry in the history as one of another coordinator would. */
        private void appendBytes(SimulatedJob job, byte[] value, int remainingCount) {
            if (remainingCount == 0 || stopped) {
                resendWrite(job, value);
                return;
            }
            var update = new TransactionUpdates.Identified(
                    new Append(new byte[1]),
                    new RequestId(nodes.getSimulation().getTrueTimeMillis() * 1000, random.nextLong()));
            this.<UpdateResult>sendRequest(
                    (service, call) -> service.update(key, update, call),
                    _ -> scheduler.schedule(
                            drawInterval(random).dividedBy(2),
                            () -> appendBytes(job, Arrays.copyOf(value, value.length + 1), remainingCount - 1)));
        }

        private void resendWrite(SimulatedJob job, byte @Nullable [] expected) {
            if (!stopped) {
                drawNode().ifPresent(job::resendWrite);
                checkValue(expected, READ_COUNT_AFTER_PAUSES);
            }
        }

        /** One task takes effect once, so a SET that follows a read of its value stays. */
        private void writeAfterReadingJobValue() {
            long futureMillis = nodes.getSimulation().getTrueTimeMillis() + random.nextInt(MAX_EVENT_TIME_LEAD_MILLIS);
            VersionedValue record =
                    random.nextBoolean() ? createRecord() : new EventTimeWrite(futureMillis, createValue()).toRecord(0);
            byte[] value = createValue();
            Completion onEnded = Completions.joinAll(2, _ -> checkValue(value, READ_COUNT_AFTER_PAUSES));
            startTasks(
                    new SimulatedJob(
                            drawKind(),
                            new KeyedValue(key, record),
                            client,
                            this::deliverPermit,
                            _ -> onEnded.onComplete(null)),
                    1);
            scheduler.schedule(
                    drawWriteDelay(),
                    () -> this.<@Nullable VersionedValue>sendRequest(
                            (service, call) -> service.get(key, call), found -> {
                                if (found != null) {
                                    writeValue(value, () -> onEnded.onComplete(null));
                                }
                            }));
        }

        private SimulatedJob.Kind drawKind() {
            return random.nextInt(3) == 0 ? SimulatedJob.Kind.IMPORT : SimulatedJob.Kind.RESTORE;
        }

        /** Either may win, but neither may disturb the writes that follow. */
        private void writeDuringJob() {
            Completion onEnded = Completions.joinAll(2, _ -> writeAfterJob());
            startJob(_ -> onEnded.onComplete(null));
            scheduler.schedule(drawWriteDelay(), () -> {
                if (random.nextBoolean()) {
                    sendReport(drawPastTimeMillis(), () -> onEnded.onComplete(null));
                } else {
                    writeValue(random.nextBoolean() ? createValue() : null, () -> onEnded.onComplete(null));
                }
            });
        }

        /** The times of the restore end between the last SET and the next, by the tolerance of cluster time from each. */
        private void writeDuringLimitedRestore() {
            if (clusterTimeCorrect) {
                long beforeMillis = nodes.getSimulation().getTrueTimeMillis() + TimeChecker.TOLERANCE_MILLIS;
                scheduler.schedule(
                        Duration.ofMillis(TimeChecker.TOLERANCE_MILLIS + TimeChecker.PLAIN_WRITE_TOLERANCE_MILLIS),
                        () -> writeDuringLimitedRestore(beforeMillis * 1000, createValue(), () -> true));
            } else {
                writeDuringJob();
            }
        }

        private void writeDuringLimitedRestore(long changedBeforeMicros, byte[] value, BooleanSupplier isAfterTimes) {
            Completion onEnded = Completions.joinAll(2, _ -> {
                if (isAfterTimes.getAsBoolean()) {
                    checkValue(value, READ_COUNT_AFTER_PAUSES);
                }
            });
            var job = new SimulatedJob(
                    SimulatedJob.Kind.RESTORE,
                    new KeyedValue(key, createRecord()),
                    client,
                    this::deliverPermit,
                    _ -> onEnded.onComplete(null));
            job.setChangedBefore(changedBeforeMicros);
            startTasks(job, 1 + random.nextInt(MAX_TASK_COUNT));
            scheduler.schedule(drawWriteDelay(), () -> writeValue(value, () -> onEnded.onComplete(null)));
        }

        /** Most jobs take a few milliseconds, and some take seconds. */
        private Duration drawWriteDelay() {
            return drawInterval(random).dividedBy(1L << random.nextInt(12));
        }

        private void writeAfterJob() {
            switch (jobCount < MAX_JOB_COUNT ? random.nextInt(5) : 0) {
                case 0, 1 -> {
                    byte[] value = random.nextBoolean() ? createValue() : null;
                    writeValue(value, () -> checkValue(value, READ_COUNT_AFTER_PAUSES));
                }
                case 2 ->
                    sendReport(
                            drawPastTimeMillis(),
                            concurrent && random.nextBoolean() ? this::writeAfterJob : this::startLastJob);
                default -> startLastJob();
            }
        }

        private void startLastJob() {
            startJob(successful -> {
                if (successful) {
                    checkValue(backups.getLast().value(), READ_COUNT_AFTER_PAUSES);
                } else {
                    writeAfterJob();
                }
            });
        }

        /** Some jobs have the backup of the first one, and so may find the key unchanged. */
        private void startJob(Consumer<Boolean> onEnded) {
            jobCount++;
            backups.add(!backups.isEmpty() && random.nextInt(3) == 0 ? backups.getFirst() : createRecord());
            var job = new SimulatedJob(
                    drawKind(), new KeyedValue(key, backups.getLast()), client, this::deliverPermit, onEnded);
            startTasks(job, 1 + random.nextInt(MAX_TASK_COUNT));
        }

        /** Hands the key to another node when one is slow. */
        private void startTasks(SimulatedJob job, int remainingCount) {
            if (job.hasEnded() || stopped || remainingCount == 0) {
                job.endJob(false);
                return;
            }
            drawNode().ifPresent(node -> {
                offerPause(node);
                job.startTask(node);
            });
            scheduler.schedule(drawInterval(random).dividedBy(4), () -> startTasks(job, remainingCount - 1));
        }

        /** To the protocol, a late permit is a pause just after the node has received it. */
        private void deliverPermit(SimulatedNode node, Runnable delivery) {
            offerPause(node);
            if (!stopped && random.nextInt(3) == 0) {
                Duration delay = Duration.ofMillis(random.nextInt(MAX_PERMIT_DELAY_MILLIS));
                extendPauses(delay);
                scheduler.schedule(delay, delivery);
            } else {
                delivery.run();
            }
        }

        private void offerPause(SimulatedNode node) {
            if (!stopped) {
                extendPauses(pauser.apply(node));
            }
        }

        private void extendPauses(Duration duration) {
            pauseEndTime =
                    Collections.max(List.of(pauseEndTime, scheduler.getTime().plus(duration)));
        }

        private void sendReport(long eventTimeMillis, Runnable onSuccess) {
            var report = new EventTimeWrite(eventTimeMillis, createValue());
            this.<WriteResult>sendRequest((service, call) -> service.setNewer(key, report, call), _ -> onSuccess.run());
        }

        private void writeValue(byte @Nullable [] value, Runnable onSuccess) {
            this.<WriteResult>sendRequest(
                    (service, call) -> {
                        if (value == null) {
                            service.delete(key, call);
                        } else {
                            service.set(key, value, Expiry.NONE, call);
                        }
                    },
                    _ -> onSuccess.run());
        }

        private void checkValue(byte @Nullable [] expected, int remainingCount) {
            this.<@Nullable VersionedValue>sendRequest((service, call) -> service.get(key, call), found -> {
                checkedReadCount++;
                if (!Arrays.equals(found == null ? null : found.value(), expected)) {
                    throw new CheckFailure(
                            Check.ENDED_RESTORE,
                            "key %s holds %s, but its last write was %s"
                                    .formatted(key, found, Arrays.toString(expected)));
                }
            });
            int nextCount = remainingCount - (scheduler.getTime().compareTo(pauseEndTime) > 0 ? 1 : 0);
            if (nextCount > 0) {
                scheduler.schedule(drawInterval(random), () -> checkValue(expected, nextCount));
            }
        }

        private byte[] createValue() {
            return new byte[] {++valueCount, (byte) random.nextInt()};
        }

        /** Returns a time that is in the past by every clock. */
        private long drawPastTimeMillis() {
            return nodes.getSimulation().getTrueTimeMillis()
                    - Duration.ofDays(3650).toMillis()
                    - random.nextInt(10_000);
        }

        private VersionedValue createRecord() {
            long timeMillis = drawPastTimeMillis();
            return random.nextBoolean()
                    ? new EventTimeWrite(timeMillis, createValue()).toRecord(0)
                    : new VersionedValue(
                            new Version(timeMillis * 1000, WriteKind.PLAIN.createWriteId(0)),
                            createValue(),
                            VersionedValue.NO_EXPIRY);
        }
    }
}
