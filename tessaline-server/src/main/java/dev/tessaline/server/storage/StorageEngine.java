package dev.tessaline.server.storage;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.ClusterLabel;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.TokenFilterBuilder;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import dev.tessaline.server.storage.directory.DirectoryReplacedException;
import dev.tessaline.server.storage.directory.DiskLease;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.directory.LostRangesFile;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.PurgeScanner;
import dev.tessaline.server.storage.records.RecordDatabase;
import dev.tessaline.server.system.SpareCpuExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open data directory. Thread-safe. */
public final class StorageEngine implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageEngine.class);
    private static final int SCAN_VALUE_THREAD_COUNT = 8;
    private static final int SCAN_THREAD_COUNT = 4;
    private static final long MAINTENANCE_INTERVAL_SECONDS = 10;
    private static final long DISK_CHECK_INTERVAL_SECONDS = 1;

    /** Token filters are built for this long after each check of the disk. */
    private static final Duration FILTER_BUILD_DURATION = Duration.ofMillis(250);

    private final DataDirectory directory;
    private final DiskProof proof;
    private final DiskLease lease;
    private final Databases databases;
    private final EpochFileKeeper epochFile;
    private final ClusterLabel label;
    private final StorageSession.Backend backend;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final ScheduledExecutorService maintenanceThread = StorageThreads.createScheduler("storage-maintenance");
    private final ScheduledExecutorService watchdogThread = StorageThreads.createScheduler("storage-watchdog");
    private final ExecutorService populationThread = StorageThreads.createPool("storage-populate", 1);
    private volatile DiskCondition unacknowledgedCondition;
    private volatile boolean acknowledged;
    private @Nullable DirectoryMarker lastMarker;

    private StorageEngine(
            DataDirectory directory,
            DiskProof proof,
            DiskLease lease,
            Databases databases,
            StorageSettings settings,
            Metrics metrics,
            Consumer<CorruptionException> onCorruption,
            Consumer<DirectoryReplacedException> onReplaced)
            throws IOException {
        this.directory = directory;
        this.proof = proof;
        this.lease = lease;
        this.databases = databases;
        unacknowledgedCondition = databases.condition();
        epochFile = new EpochFileKeeper(directory, databases.records());
        label = new ClusterLabel(epochFile.getContents().clusterId(), this::writeClusterId);
        var health = new StorageHealth(directory, lease, onCorruption, cause -> {
            databases.abandon();
            onReplaced.accept(cause);
        });
        Path loadDirectory = directory.getSpace().callWithReserve(directory::resetLoadDirectory);
        var committer = new Committer(directory, databases, health, settings, metrics);
        var files = new StorageFiles(databases.records(), health, committer.getCheckpointThread(), loadDirectory);
        backend = new StorageSession.Backend(
                databases,
                health,
                committer,
                new TableLoaders(
                        databases.records(),
                        loadDirectory,
                        files.getStaging(),
                        health,
                        committer.getCheckpointThread()),
                files,
                new PurgeScanner(databases.records()),
                new PointReader(databases.records(), health),
                new BackgroundReader("storage-scan", SCAN_THREAD_COUNT, health),
                StorageThreads.createHelperPool("storage-scan-value", SCAN_VALUE_THREAD_COUNT),
                new BackgroundReader(new SpareCpuExecutor("storage-scan-spare", SCAN_THREAD_COUNT), health),
                StorageThreads.createHelperPool("storage-scan-spare-value", SCAN_VALUE_THREAD_COUNT));
        registerGauges(metrics, databases.records());
        var _ = maintenanceThread.scheduleWithFixedDelay(
                this::refreshMarker, 0, MAINTENANCE_INTERVAL_SECONDS, TimeUnit.SECONDS);
        var filterBuilder = new TokenFilterBuilder(databases.records().cold());
        var _ = maintenanceThread.scheduleWithFixedDelay(
                () -> {
                    if (health.verifyDirectory()) {
                        checkDisk(settings);
                        checkFiles();
                    }
                    buildTokenFilters(filterBuilder);
                },
                0,
                DISK_CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        var _ = maintenanceThread.scheduleWithFixedDelay(
                new Scrubber(databases.records(), health),
                Scrubber.START_DELAY.toSeconds(),
                Scrubber.STEP_INTERVAL.toSeconds(),
                TimeUnit.SECONDS);
    }

    /**
     * Opens or creates a data directory. Damaged records are quarantined, and the condition is then CORRUPT.
     *
     * @param proofOpener opens the proof for the real path of the directory, once that is locked
     * @param onCorruption called at most once, on any thread, when damage is found later. Every operation fails from
     *     then on; the caller closes the engine from another thread and opens the directory again.
     * @param onReplaced called at most once, on any thread, when the path leads to another directory. The caller should end the process.
     * @throws IOException with a message for the operator, if the directory is locked, unwritable or of another format
     */
    public static StorageEngine open(
            Path path,
            StorageSettings settings,
            Function<Path, DiskProof> proofOpener,
            Metrics metrics,
            Consumer<CorruptionException> onCorruption,
            Consumer<DirectoryReplacedException> onReplaced)
            throws IOException {
        return open(path, settings, proofOpener, metrics, onCorruption, onReplaced, DiskLease.SYSTEM_CLOCK);
    }

    static StorageEngine open(
            Path path,
            StorageSettings settings,
            Function<Path, DiskProof> proofOpener,
            Metrics metrics,
            Consumer<CorruptionException> onCorruption,
            Consumer<DirectoryReplacedException> onReplaced,
            Clock leaseClock)
            throws IOException {
        try (var resources = new ResourceScope()) {
            DataDirectory directory = resources.add(DataDirectory.open(path));
            directory.getSpace().runWithReserve(() -> directory.upgradeFormat(FeatureLevel.LEVEL_1));
            DiskProof proof = resources.add(proofOpener.apply(directory.getRoot()));
            Databases databases = resources.add(
                    directory.getSpace().callWithReserve(() -> Databases.open(directory, settings, proof)));
            DiskLease lease = resources.add(
                    directory.getSpace().callWithReserve(() -> new DiskLease(directory, proof, leaseClock)));
            lease.startRenewals();
            var engine =
                    new StorageEngine(directory, proof, lease, databases, settings, metrics, onCorruption, onReplaced);
            resources.release();
            return engine;
        }
    }

    /**
     * Makes the memory of the log and the caches resident in the background. Otherwise the log's first lap does, which in a virtual
     * machine can halve the rate of writes.
     */
    public void populateMemory() {
        var populator = new MemoryPopulator(databases.records(), populationThread);
        populationThread.execute(() -> populator.populateAll(closed::get));
    }

    /** Calls {@code onFailed}, on any thread, once a disk that is not full has failed or hung for {@code timeout}. */
    public void watchDisk(Duration timeout, Consumer<StorageException> onFailed) {
        long intervalMillis = DiskWatchdog.CHECK_INTERVAL.toMillis();
        var _ = watchdogThread.scheduleWithFixedDelay(
                new DiskWatchdog(backend.committer(), lease, backend.health(), timeout, onFailed),
                intervalMillis,
                intervalMillis,
                TimeUnit.MILLISECONDS);
    }

    /** Returns whether the disk refuses writes or reads, although it is not full. */
    public boolean isDiskFailing() {
        return backend.committer().isDiskFailing();
    }

    public RecordStore openSession(EventLoop loop) {
        return new StorageSession(loop, backend);
    }

    /** Returns a store whose writes are ordered with the mutations of the sessions of the same {@code loop}. */
    public MetadataStore openMetadata(EventLoop loop) {
        return new StorageSession(loop, backend);
    }

    public DiskInspection getInspection() {
        return new DiskInspection(
                databases.condition(),
                proof.getFreshness(),
                databases.salvagedRanges(),
                databases.lostRanges(),
                label,
                this::acknowledgeCondition);
    }

    /** Returns a number that rises with every durable change, and falls only if the directory loses data. */
    public long getDurablePosition() {
        return databases.records().hot().getDurablePosition()
                + databases.metadata().getPosition();
    }

    /** Closes the directory. Operations that have not completed may or may not take effect, and may never complete. */
    @Override
    public void close() throws IOException {
        if (closed.getAndSet(true)) {
            return;
        }
        // The watchdog ends last, because a hung disk also blocks the closing.
        try (watchdogThread;
                directory;
                proof;
                lease;
                databases) {
            backend.health().verifyDirectory();
            backend.files().close();
            backend.committer().close();
            backend.loaders().close();
            backend.pointReader().close();
            backend.scanReader().close();
            backend.spareCpuReader().close();
            backend.scanValueThreads().close();
            backend.spareCpuValueThreads().close();
            populationThread.close();
            maintenanceThread.close();
            refreshMarker();
        }
    }

    /** Returns the thread that runs the checkpoints, in order with other tasks. */
    Executor getCheckpointThread() {
        return backend.committer().getCheckpointThread();
    }

    private static void registerGauges(Metrics metrics, RecordDatabase records) {
        ColdStore cold = records.cold();
        metrics.registerGauge(
                "storage_log_bytes",
                "Size of the records in the log, overwritten ones included.",
                () -> records.hot().getLog().getUsedBytes(records.getPosition()));
        metrics.registerGauge(
                "storage_data_bytes", "Size of the files of the records that have left the log.", cold::getFileBytes);
        metrics.registerGauge(
                "storage_pending_compaction_bytes",
                "Estimated bytes that compactions have yet to rewrite.",
                cold::getPendingCompactionBytes);
    }

    private void acknowledgeCondition() {
        proof.markProved();
        unacknowledgedCondition = DiskCondition.INTACT;
        acknowledged = true;
        try {
            maintenanceThread.execute(this::refreshMarker);
        } catch (RejectedExecutionException e) {
            LOGGER.debug("The engine closed before the condition was acknowledged", e);
        }
    }

    private void writeClusterId(long clusterId) {
        try {
            maintenanceThread.execute(() -> {
                epochFile.setClusterId(clusterId);
                if (backend.health().verifyDirectory()) {
                    checkFiles();
                }
            });
        } catch (RejectedExecutionException e) {
            LOGGER.debug("The engine closed before the cluster id was written", e);
        }
    }

    private void checkDisk(StorageSettings settings) {
        ColdStore cold = databases.records().cold();
        long compactionBytes = cold.estimateCompactionBytes();
        // RocksDB retries a compaction that does not fit, which would fill the disk again every few seconds.
        long pendingBytes = settings.getCheckpointBytes() + Math.min(compactionBytes, cold.getPendingCompactionBytes());
        if (directory.getSpace().isFull()) {
            deleteQuarantinedRecords();
        }
        directory
                .getSpace()
                .refreshState(pendingBytes, compactionBytes, backend.committer().areTablesFailing());
        backend.committer().retryFailedDisk();
    }

    /** Storage never reads them again, and they can take the space that the rebuild needs. */
    private void deleteQuarantinedRecords() {
        try {
            if (directory.deleteQuarantinedRecords()) {
                LOGGER.warn("Deleted the damaged records of {}, because its disk is full", directory.getRoot());
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot delete the damaged records of {}", directory.getRoot(), e);
        }
    }

    private void checkFiles() {
        try {
            backend.health().retryFailedRead();
            databases.checkFilesExist();
            // A revoked lease means that another process has opened the volume.
            if (!lease.isRevoked()) {
                directory.getSpace().runWithReserve(epochFile::saveFile);
            }
        } catch (IOException e) {
            LOGGER.debug("The check of the files failed", backend.health().reportFailure(e));
        }
    }

    private void buildTokenFilters(TokenFilterBuilder builder) {
        try {
            builder.buildFilters(FILTER_BUILD_DURATION);
        } catch (IOException e) {
            LOGGER.debug(
                    "Cannot scan the tables for their token filters",
                    backend.health().reportFailure(e));
        }
    }

    /** After a new failure, the damage report is that failure's. */
    private void deleteLostRangesFile() {
        if (acknowledged
                && backend.health().getPermanentFailure() == null
                && backend.health().verifyDirectory()) {
            try {
                directory.getSpace().runWithReserve(new LostRangesFile(directory)::delete);
            } catch (IOException e) {
                LOGGER.warn("Cannot delete the list of lost ranges in {}: {}", directory.getRoot(), e.getMessage());
            }
        }
    }

    private void refreshMarker() {
        deleteLostRangesFile();
        var marker = new DirectoryMarker(
                unacknowledgedCondition,
                databases.records().getPosition(),
                databases.metadata().getPosition());
        if (marker.equals(lastMarker) || lease.isRevoked() || !backend.health().verifyDirectory()) {
            return;
        }
        try {
            directory.getSpace().runWithReserve(() -> marker.write(directory));
            lastMarker = marker;
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}: {}", directory.getMarkerFile(), e.getMessage());
        }
    }
}
