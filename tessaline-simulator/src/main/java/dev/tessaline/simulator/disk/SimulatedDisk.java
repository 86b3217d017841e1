package dev.tessaline.simulator.disk;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ClusterLabel;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskFreshness;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.simulator.time.Scheduler;
import dev.tessaline.simulator.time.VirtualEventLoop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The disk of one host, which outlives its processes. A mutation is durable, and visible, only after a random sync
 * latency. A crash keeps a random prefix of each session's unsynced mutations and drops the rest.
 */
public final class SimulatedDisk {
    public static final Duration DEFAULT_LATENCY = Duration.ofMillis(1);
    private static final int DEFAULT_CHANGE_LOG_CAPACITY = 1 << 20;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final LongSupplier bootClockMicros;
    private final LongSupplier wallClockMicros;
    private final List<DiskSession> sessions = new ArrayList<>();
    private final StagingArea stagingArea;
    private DiskImage image = new DiskImage();
    private DiskCondition condition = DiskCondition.INTACT;
    private DiskFreshness freshness = DiskFreshness.UNPROVED;
    private ProofTime proofRenewalTime = new ProofTime(Duration.ZERO, Duration.ZERO);
    private boolean restored;
    private boolean purgeBacklog;
    private Consumer<KeyedValue> writeListener = _ -> {};
    private Runnable erasureListener = () -> {};
    private Consumer<MetadataBatch> metadataListener = _ -> {};
    private long meanLatencyNanos = DEFAULT_LATENCY.toNanos();
    private int changeLogCapacity = DEFAULT_CHANGE_LOG_CAPACITY;
    private RangeSet salvagedRanges = RangeSet.EMPTY;
    private boolean full;
    private boolean detached;
    private long leaseEndMicros = Long.MAX_VALUE;
    private int writeQueueCapacity = Integer.MAX_VALUE;
    private long capacityBytes = Long.MAX_VALUE;
    private double errorProbability;
    private @Nullable String failingKeyPrefix;
    private long readRecordCount;
    private @Nullable List<Runnable> readHolder;

    private record ProofTime(Duration bootTime, Duration wallTime) {}

    public SimulatedDisk(
            Scheduler scheduler, RandomGenerator random, LongSupplier bootClockMicros, LongSupplier wallClockMicros) {
        this.scheduler = scheduler;
        this.random = random;
        this.stagingArea = new StagingArea(random);
        this.bootClockMicros = bootClockMicros;
        this.wallClockMicros = wallClockMicros;
    }

    /** Opens the stores of one event loop. The first session after a crash starts a change log epoch. */
    public DiskSession openSession(VirtualEventLoop loop, LongSupplier nanoClock) {
        if (sessions.isEmpty()) {
            ProofTime now = readProofTime();
            freshness = freshness.applyAge(
                    now.bootTime.minus(proofRenewalTime.bootTime), now.wallTime.minus(proofRenewalTime.wallTime));
            image.discardRecords(key -> image.lostRanges.contains(key.getToken()));
            image.getChangeLog().startEpoch(random.nextLong());
        }
        sessions.add(new DiskSession(this, loop, new MutationQueue(this, scheduler, loop, nanoClock, random), random));
        return sessions.getLast();
    }

    /** Ends all sessions as a power loss does. */
    public void losePower() {
        if (!sessions.isEmpty()) {
            proofRenewalTime = readProofTime();
        }
        List<DiskSession> openSessions = List.copyOf(sessions);
        sessions.clear();
        openSessions.forEach(DiskSession::losePower);
        stagingArea.forgetVerifications();
    }

    public DiskInspection inspect() {
        var label = new ClusterLabel(image.getClusterId(), clusterId -> image.setClusterId(OptionalLong.of(clusterId)));
        return new DiskInspection(condition, freshness, salvagedRanges, image.lostRanges, label, () -> {
            image.lostRanges = RangeSet.EMPTY;
            condition = DiskCondition.INTACT;
            freshness = DiskFreshness.PROVED;
            salvagedRanges = RangeSet.EMPTY;
        });
    }

    /** Discards the proof that the host's memory holds for this disk, as a reboot does. */
    public void discardProof() {
        freshness = DiskFreshness.UNPROVED;
    }

    /**
     * Takes a snapshot of this stopped disk, and attaches the disk to a machine without its proof. The result restores the snapshot on
     * the first machine, which has kept the proof.
     */
    public Runnable moveToOtherMachine() {
        DiskImage snapshot = image.copy();
        DiskFreshness firstFreshness = freshness;
        ProofTime firstRenewalTime = proofRenewalTime;
        discardProof();
        return () -> {
            rollBack(snapshot);
            freshness = firstFreshness;
            proofRenewalTime = firstRenewalTime;
        };
    }

    /** Returns whether the contents come from a snapshot, so that a truthful operator does not confirm them. */
    public boolean isRestored() {
        return restored;
    }

    /** Records that the node has caught up since its disk was restored. */
    public void clearRestored() {
        restored = false;
    }

    /** Returns the live durable contents; {@link DiskImage#copy} takes a snapshot. */
    public DiskImage getImage() {
        return image;
    }

    public StagingArea getStagingArea() {
        return stagingArea;
    }

    public void wipe() {
        stagingArea.retainFiles(List.of());
        replaceImage(new DiskImage(), DiskCondition.INTACT);
    }

    /** Restores a backup while the host keeps running. Its proof exposes a backup that the last process outlived. */
    public void restoreCopy(DiskImage snapshot) {
        ChangeCursor latest = image.getChangeLog().getCursor();
        ChangeCursor copied = snapshot.getChangeLog().getCursor();
        boolean exposed = freshness != DiskFreshness.UNPROVED
                && copied.epochId() == latest.epochId()
                && copied.position() < latest.position();
        rollBack(snapshot);
        if (exposed) {
            freshness = DiskFreshness.OUTDATED;
        }
    }

    /** Restores a snapshot on a host that has no proof, which storage cannot tell from a reboot. */
    public void rollBack(DiskImage snapshot) {
        replaceImage(snapshot.copy(), DiskCondition.INTACT);
        restored = true;
    }

    /** Discards a random half of the records, and reports corruption at the next opening. */
    public void corrupt() {
        // Until the node acknowledges a loss of metadata, nothing else tells it where it has records.
        RangeSet unacknowledgedRanges = salvagedRanges;
        replaceImage(image, DiskCondition.CORRUPT);
        salvagedRanges = unacknowledgedRanges;
        image.discardRecords(_ -> random.nextBoolean());
    }

    /** Discards the records of {@code ranges} as after a bad block. The disk keeps its proof, and must have no session. */
    public void loseRanges(RangeSet ranges) {
        image.lostRanges = image.lostRanges.union(ranges);
        image.discardRecords(key -> ranges.contains(key.getToken()));
    }

    /** Discards all metadata but no record, and reports corruption at the next opening. */
    public void corruptMetadata() {
        // A new image, as after a wipe: the node cannot know its earlier generations.
        replaceImage(image.copy(), DiskCondition.CORRUPT);
        salvagedRanges = RangeSet.ALL;
        MetadataBatch batch = new MetadataBatch();
        image.getMetadata("").keySet().forEach(batch::delete);
        image.writeMetadata(batch);
    }

    /** Sets the mean latency of a sync, and of a read that is not served from memory. */
    public void setLatency(Duration meanLatency) {
        meanLatencyNanos = meanLatency.toNanos();
    }

    /** Sets the number of unsynced mutations from which the sessions report a full write queue. */
    public void setWriteQueueCapacity(int mutationCount) {
        writeQueueCapacity = mutationCount;
    }

    int getWriteQueueCapacity() {
        return writeQueueCapacity;
    }

    /** Returns the number of mutations that wait for a sync. */
    public int getQueuedMutationCount() {
        int count = 0;
        for (DiskSession session : sessions) {
            count += session.getQueuedMutationCount();
        }
        return count;
    }

    /** While the disk is full every mutation fails, and some of the failed ones still take effect. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** Leaves no space for records. Metadata and erasures still succeed, as they do on the server's reserved space. */
    public void setOnReserve(boolean onReserve) {
        setCapacityBytes(onReserve ? 0 : Long.MAX_VALUE);
    }

    /** Puts the disk on reserve whenever its records take {@code byteCount} or more. */
    public void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    public long getUsedBytes() {
        return image.getRecords().entrySet().stream()
                .mapToLong(entry -> new KeyedValue(entry.getKey(), entry.getValue()).getSizeBytes())
                .sum();
    }

    long getFreeBytes() {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - getUsedBytes());
    }

    boolean isOnReserve() {
        return getFreeBytes() == 0;
    }

    /** Takes the volume from the running process for good. Mutations fail, and reads succeed until its lease ends. */
    public void detach() {
        detached = true;
        full = true;
        leaseEndMicros = bootClockMicros.getAsLong() + DiskFreshness.PROOF_LIFETIME.toNanos() / 1000;
    }

    public boolean isDetached() {
        return detached;
    }

    /** An attached volume renews the lease at once. */
    void expireLease() {
        if (detached) {
            leaseEndMicros = Long.MIN_VALUE;
        }
    }

    boolean hasLease() {
        return !detached || bootClockMicros.getAsLong() < leaseEndMicros;
    }

    /** Makes each read and each mutation fail with {@code probability}. */
    public void setErrorProbability(double probability) {
        errorProbability = probability;
    }

    /** Makes the next metadata batch that puts a key with {@code keyPrefix} fail without effect. */
    public void failNextMetadataWrite(String keyPrefix) {
        failingKeyPrefix = keyPrefix;
    }

    /** Returns whether {@code batch} is the one that {@link #failNextMetadataWrite} has selected. */
    boolean takeMetadataFailure(MetadataBatch batch) {
        String keyPrefix = failingKeyPrefix;
        if (keyPrefix == null || batch.getPuts().keySet().stream().noneMatch(key -> key.startsWith(keyPrefix))) {
            return false;
        }
        failingKeyPrefix = null;
        return true;
    }

    /** Makes the next point read need the disk, and wait until the result runs. */
    public Runnable holdNextRead() {
        List<Runnable> heldReads = new ArrayList<>();
        readHolder = heldReads;
        return () -> heldReads.getFirst().run();
    }

    boolean isHoldingNextRead() {
        return readHolder != null;
    }

    /** Runs {@code read}, unless {@link #holdNextRead} has selected it. */
    void startRead(Runnable read) {
        if (readHolder == null) {
            read.run();
        } else {
            readHolder.add(read);
            readHolder = null;
        }
    }

    /** Returns whether the disk is not full, failing or slowed. */
    public boolean isHealthy() {
        return !full && !isOnReserve() && errorProbability == 0 && meanLatencyNanos <= DEFAULT_LATENCY.toNanos();
    }

    public boolean isFull() {
        return full;
    }

    public void setChangeLogCapacity(int changeCount) {
        changeLogCapacity = changeCount;
        image.getChangeLog().truncate(changeCount);
    }

    /** Merges {@code record}, durably and at once. */
    public void mergeRecord(KeyedValue record) {
        if (image.mergeRecord(record)) {
            image.getChangeLog().truncate(changeLogCapacity);
        }
        writeListener.accept(record);
    }

    /** Returns whether a sweep has asked storage to slow the writes of short-lived records. */
    public boolean hadPurgeBacklog() {
        return purgeBacklog;
    }

    void recordPurgeBacklog() {
        purgeBacklog = true;
    }

    /** Sets the listener for each record that is merged, whether or not it supersedes the present one. */
    public void setWriteListener(Consumer<KeyedValue> listener) {
        writeListener = listener;
    }

    /** Sets the listener that runs after each range deletion or purge. */
    public void setErasureListener(Runnable listener) {
        erasureListener = listener;
    }

    /** Sets the listener for each metadata batch that becomes durable. */
    public void setMetadataListener(Consumer<MetadataBatch> listener) {
        metadataListener = listener;
    }

    /** Returns how many records, headers and change log entries all sessions have read. */
    public long getReadRecordCount() {
        return readRecordCount;
    }

    void loadRecord(KeyedValue record) {
        image.putUnloggedIfAbsent(record);
        mergeRecord(record);
    }

    void writeMetadata(MetadataBatch batch) {
        image.writeMetadata(batch);
        metadataListener.accept(batch);
    }

    void eraseRecords(Consumer<DiskImage> erasure) {
        erasure.accept(image);
        erasureListener.run();
    }

    void countReads(int recordCount) {
        readRecordCount += recordCount;
    }

    @Nullable
    StorageException drawReadFailure() {
        return !hasLease() || (errorProbability > 0 && random.nextDouble() < errorProbability)
                ? new StorageException("simulated I/O error")
                : null;
    }

    @Nullable
    StorageException drawMutationFailure() {
        return full ? new StorageException("no space left on the simulated disk") : drawReadFailure();
    }

    Duration drawLatency() {
        return Duration.ofNanos((long) (meanLatencyNanos * random.nextExponential()));
    }

    private ProofTime readProofTime() {
        return new ProofTime(
                Duration.of(bootClockMicros.getAsLong(), ChronoUnit.MICROS),
                Duration.of(wallClockMicros.getAsLong(), ChronoUnit.MICROS));
    }

    private void replaceImage(DiskImage newImage, DiskCondition newCondition) {
        if (!sessions.isEmpty()) {
            throw new IllegalStateException(
                    "the disk has %d open sessions; crash its process first".formatted(sessions.size()));
        }
        image = newImage;
        condition = newCondition;
        salvagedRanges = RangeSet.EMPTY;
        discardProof();
    }
}
