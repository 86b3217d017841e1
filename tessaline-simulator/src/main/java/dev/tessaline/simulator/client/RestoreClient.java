package dev.tessaline.simulator.client;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.WritePermits;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Restores keys as {@code backup restore --match} does, while the nodes that do the work pause. Once a job has succeeded or
 * given up, it writes the key again, and checks that this write stays.
 */
public final class RestoreClient implements NodeObserver {
    private static final int MAX_INTERVAL_MILLIS = 4000;
    private static final int MAX_TASK_COUNT = 3;
    private static final int MAX_EVENT_TIME_LEAD_MILLIS = 120_000;
    private static final int READ_COUNT_AFTER_PAUSES = 3;

    private final NodeRegistry nodes;
    private final Connections connections;
    private final Function<SimulatedNode, Duration> pauser;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private int keyCount;
    private long checkedReadCount;
    private boolean stopped;
    private boolean dataLost;

    /** {@code pauser} may pause a node, and returns for how long. */
    public RestoreClient(NodeRegistry nodes, CheckedClient client, Function<SimulatedNode, Duration> pauser) {
        this.nodes = nodes;
        this.connections = client.getConnections();
        this.pauser = pauser;
        this.scheduler = nodes.getSimulation().getScheduler();
        this.random = nodes.getSimulation().createRandom();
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

    private void startNextKey() {
        if (!stopped) {
            new KeyHistory(Key.of("restored-" + keyCount++)).start();
            scheduler.schedule(drawInterval(), this::startNextKey);
        }
    }

    private Duration drawInterval() {
        return Duration.ofMillis(random.nextInt(MAX_INTERVAL_MILLIS));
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

    /** The writes of one key. A client's write that fails ends it, because that may take effect at any later time. */
    private final class KeyHistory {
        private final Key key;
        private Duration pauseEndTime = Duration.ZERO;
        private byte valueCount;

        KeyHistory(Key key) {
            this.key = key;
        }

        void start() {
            Runnable restore =
                    () -> new Job(createRecord(), _ -> writeAfterJob()).startTask(1 + random.nextInt(MAX_TASK_COUNT));
            long eventTimeMillis =
                    nodes.getSimulation().getTrueTimeMillis() + random.nextInt(MAX_EVENT_TIME_LEAD_MILLIS);
            var report = new EventTimeWrite(eventTimeMillis, createValue());
            switch (random.nextInt(4)) {
                case 0 -> restore.run();
                case 1 -> writeValue(null, restore);
                case 2 -> writeValue(createValue(), restore);
                default ->
                    RestoreClient.this.<WriteResult>sendRequest(
                            (service, call) -> service.setNewer(key, report, call), _ -> restore.run());
            }
        }

        private void writeAfterJob() {
            if (random.nextInt(3) == 0) {
                VersionedValue record = createRecord();
                new Job(record, successful -> {
                            if (successful) {
                                checkValue(record.value(), READ_COUNT_AFTER_PAUSES);
                            }
                        })
                        .startTask(MAX_TASK_COUNT);
            } else {
                byte[] value = random.nextBoolean() ? createValue() : null;
                writeValue(value, () -> checkValue(value, READ_COUNT_AFTER_PAUSES));
            }
        }

        private void writeValue(byte @Nullable [] value, Runnable onSuccess) {
            RestoreClient.this.<WriteResult>sendRequest(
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
            RestoreClient.this.<@Nullable VersionedValue>sendRequest(
                    (service, call) -> service.get(key, call), found -> {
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
                scheduler.schedule(drawInterval(), () -> checkValue(expected, nextCount));
            }
        }

        private byte[] createValue() {
            return new byte[] {++valueCount, (byte) random.nextInt()};
        }

        private VersionedValue createRecord() {
            long timeMillis = nodes.getSimulation().getTrueTimeMillis()
                    - Duration.ofDays(3650).toMillis()
                    - random.nextInt(1000);
            return random.nextBoolean()
                    ? new EventTimeWrite(timeMillis, createValue()).toRecord(0)
                    : new VersionedValue(
                            new Version(timeMillis * 1000, WriteKind.PLAIN.createWriteId(0)),
                            createValue(),
                            VersionedValue.NO_EXPIRY);
        }

        /** The command's side of a restore. It hands the key to another node when one is slow. */
        private final class Job {
            private final VersionedValue record;
            private final Consumer<Boolean> onEnded;
            private boolean ended;

            Job(VersionedValue record, Consumer<Boolean> onEnded) {
                this.record = record;
                this.onEnded = onEnded;
            }

            void startTask(int remainingCount) {
                if (ended || stopped || remainingCount == 0) {
                    endJob(false);
                } else {
                    drawNode().ifPresent(this::runTask);
                    scheduler.schedule(drawInterval().dividedBy(4), () -> startTask(remainingCount - 1));
                }
            }

            private void runTask(SimulatedNode node) {
                BackupService service = node.getNode().getBackupService();
                WritePermits permits = completion -> {
                    if (!ended) {
                        offerPause(node);
                        completion.onComplete(null);
                    }
                };
                offerPause(node);
                node.getHost()
                        .getProcess()
                        .getControlLoop()
                        .eventLoop()
                        .execute(() -> service.replaceKeys(
                                List.of(new KeyedValue(key, record)),
                                KeyReplacer.Selection.ALL,
                                permits,
                                Callback.of(_ -> endJob(true), _ -> {})));
            }

            private void offerPause(SimulatedNode node) {
                if (!stopped) {
                    pauseEndTime = Collections.max(
                            List.of(pauseEndTime, scheduler.getTime().plus(pauser.apply(node))));
                }
            }

            private void endJob(boolean successful) {
                if (!ended) {
                    ended = true;
                    onEnded.accept(successful);
                }
            }
        }
    }
}
