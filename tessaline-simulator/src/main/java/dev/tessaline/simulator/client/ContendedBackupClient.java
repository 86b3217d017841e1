package dev.tessaline.simulator.client;

import dev.tessaline.core.backup.BackupRecords;
import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Backs up the keys that get conditional writes, and adds what a restore would load to their histories. After its
 * catch-up, a backup waits until its node stores an accept of the key, which may yet lose.
 */
final class ContendedBackupClient implements NodeObserver {
    private static final Duration MAX_WAIT_DURATION = Duration.ofMillis(500);
    private static final Duration TASK_TIMEOUT = Duration.ofSeconds(3);
    private static final int STORES_PER_BACKUP = 4;

    private final NodeRegistry nodes;
    private final Map<Key, BackedUpKey> histories;
    private final RandomGenerator random;
    private final Map<Key, Backup> runningBackups = new HashMap<>();
    private boolean stopped;
    private long checkedKeyCount;

    ContendedBackupClient(NodeRegistry nodes, Map<Key, BackedUpKey> histories) {
        this.nodes = nodes;
        this.histories = histories;
        this.random = new SplittableRandom(nodes.getSimulation().getSeed());
    }

    void stop() {
        stopped = true;
        List.copyOf(runningBackups.values()).forEach(Backup::cancel);
    }

    long getCheckedKeyCount() {
        return checkedKeyCount;
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        BackedUpKey history = histories.get(record.key());
        if (stopped || history == null || record.value().extension().history() == null || !node.isMember()) {
            return;
        }
        Backup running = runningBackups.get(record.key());
        if (running != null) {
            VersionedValue stored = node.getStoredValue(record.key());
            // An accept below an open promise is the likeliest to lose.
            if (running.node.equals(node) && ((stored != null && stored.hasOpenPromise()) || random.nextInt(4) == 0)) {
                running.loop.execute(running::scanIfWaiting);
            }
        } else if (random.nextInt(STORES_PER_BACKUP) == 0
                && node.getHost().getProcess().getLocalProcess().isActive(FeatureLevel.LEVEL_6)) {
            BackedUpKey.Read read = history.beginBackupRead();
            if (read != null) {
                new Backup(node, record.key(), read).start();
            }
        }
    }

    private final class Backup {
        private final SimulatedNode node;
        private final EventLoop loop;
        private final Key key;
        private final BackedUpKey.Read read;
        private @Nullable RangeReader waitingReader;
        private boolean ended;

        Backup(SimulatedNode node, Key key, BackedUpKey.Read read) {
            this.node = node;
            this.loop = node.getHost().getProcess().getControlLoop().eventLoop();
            this.key = key;
            this.read = read;
        }

        void start() {
            runningBackups.put(key, this);
            nodes.getSimulation().getScheduler().schedule(TASK_TIMEOUT, this::cancel);
            BackupService service = node.getNode().getBackupService();
            loop.execute(() -> {
                RangeReader reader = service.openReader(new TokenRange(key.getToken(), key.getToken()));
                loop.schedule(TASK_TIMEOUT, reader::close);
                reader.catchUp(() -> {}, Completions.continueWith(_ -> cancel(), () -> {
                    waitingReader = reader;
                    loop.schedule(MAX_WAIT_DURATION, this::scanIfWaiting);
                }));
            });
        }

        void scanIfWaiting() {
            RangeReader reader = waitingReader;
            waitingReader = null;
            if (reader == null || ended) {
                return;
            }
            if (random.nextBoolean()) {
                reader.scanRecords(null, createCallback(page -> restoreRecords(page.items())));
            } else {
                reader.scanHeaders(null, createCallback(page -> readChangedRecords(reader, page)));
            }
        }

        /** An incremental backup omits a plain tombstone by its header. */
        private void readChangedRecords(RangeReader reader, Page<RecordHeader> page) {
            List<RecordHeader> headers = page.items().stream()
                    .filter(header -> !header.tombstone() || header.isPermanentTombstone())
                    .toList();
            reader.readRecords(headers, createCallback(result -> restoreRecords(result.records())));
        }

        private void restoreRecords(List<KeyedValue> records) {
            VersionedValue restored = BackupRecords.toLoadedRecords(records.stream()
                            .map(record -> new WireReader(
                                            BackupRecords.toBackupRecord(record).toBytes())
                                    .read(KeyedValue::decode))
                            .toList())
                    .stream()
                    .filter(record ->
                            record.key().equals(key) && !record.value().isTombstone())
                    .map(KeyedValue::value)
                    .findAny()
                    .orElse(null);
            if (restored != null && mayHaveExpired(restored)) {
                // The time of the restore decides.
                cancel();
            } else if (end()) {
                checkedKeyCount++;
                read.recordResult(restored);
            }
        }

        private boolean mayHaveExpired(VersionedValue record) {
            return record.expiresAtMillis() != VersionedValue.NO_EXPIRY
                    && record.expiresAtMillis()
                            <= nodes.getSimulation().getWallClockRange().getLatestMillis();
        }

        private <T> Callback<T> createCallback(Consumer<T> onSuccess) {
            return Callback.of(onSuccess, _ -> cancel());
        }

        void cancel() {
            if (end()) {
                read.recordNoResult();
            }
        }

        /** Returns false if the backup had ended. */
        private boolean end() {
            ended = true;
            return runningBackups.remove(key, this);
        }
    }
}
