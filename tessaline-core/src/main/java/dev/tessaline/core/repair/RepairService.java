package dev.tessaline.core.repair;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.repair.continuous.ContinuousRepair;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.pacing.LinkProbe;
import dev.tessaline.core.repair.pacing.MinimumRate;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.persistence.RestoreMarker;
import dev.tessaline.core.repair.protocol.PeerRpc;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.purge.HiddenRecordEraser;
import dev.tessaline.core.repair.purge.PromiseCloser;
import dev.tessaline.core.repair.purge.PurgeContext;
import dev.tessaline.core.repair.purge.PurgeParticipant;
import dev.tessaline.core.repair.purge.TombstoneSweeper;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.repair.source.ExportSource;
import dev.tessaline.core.repair.source.FileSource;
import dev.tessaline.core.repair.source.RecordSource;
import dev.tessaline.core.repair.transfer.TransferManager;
import dev.tessaline.core.replication.context.LoadFence;
import dev.tessaline.core.replication.context.PurgeFence;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.time.ClusterClock;

/** Assembles streaming, continuous repair and tombstone purging for one node. Confined to the control loop. */
public final class RepairService {
    private final RepairSettings settings;
    private final Environment environment;
    private final ClusterClock clusterClock;
    private final LocalProcess localProcess;
    private final PeerRpc peers;
    private final LocalCopy copy;
    private final PullContext pulls;
    private final Throttle sendThrottle;
    private final DataPlaneBarrier barrier;
    private final StreamingRate rate;
    private final SharedRanges sharedRanges;
    private final TransferManager transfers;
    private final RestoreMarker restoreMarker;
    private final HiddenRecordEraser hiddenRecordEraser;

    /** The storage of the node, as its control loop sees it. */
    public record Storage(RecordStore records, MetadataStore metadata, DataPlaneBarrier barrier, DiskInspection disk) {}

    /** Loads the persisted state, so that the fence is valid before any request is served. */
    public RepairService(
            RepairSettings settings,
            Environment environment,
            LocalProcess localProcess,
            Rpc rpc,
            ClusterView cluster,
            ClusterClock clusterClock,
            PublishedRanges publishedRanges,
            Storage storage,
            RequestHealth requestHealth) {
        this.settings = settings;
        this.environment = environment;
        this.clusterClock = clusterClock;
        this.barrier = storage.barrier;
        this.localProcess = localProcess;
        this.peers = new PeerRpc(rpc, cluster);
        this.copy =
                new LocalCopy(settings, environment, localProcess, storage.records, storage.metadata, publishedRanges);
        copy.forgetUnreliableState(storage.disk);
        RepairSettings.Streaming streaming = settings.streaming();
        this.rate = new StreamingRate(
                environment,
                requestHealth,
                streaming.bytesPerSecond(),
                settings.pacing(),
                new MinimumRate(environment.clock(), settings.pacing().rebuildDeadline(), publishedRanges),
                new LinkProbe(environment, rpc, localProcess, cluster, requestHealth));
        this.sendThrottle = new Throttle(environment, streaming.maxConcurrentChunks(), rate, () -> false);
        this.pulls = PullContext.create(streaming, environment, clusterClock, localProcess, peers, copy, rate);
        this.sharedRanges = new SharedRanges(localProcess, publishedRanges);
        this.transfers = new TransferManager(pulls, sendThrottle, storage.metadata, barrier);
        this.restoreMarker = copy.getRestoreMarker();
        this.hiddenRecordEraser = new HiddenRecordEraser(pulls, settings.purging(), storage.metadata);
    }

    /** Starts to serve peers, to follow them, and to purge. {@code keyReader} closes abandoned promises. */
    public void start(PromiseCloser.KeyReader keyReader) {
        if (restoreMarker.getBackupId() != null) {
            restoreMarker.recordActivity();
            // The previous process may have stopped between a commit and its gap.
            copy.getLoads().openGap(TokenRange.ALL);
            copy.getLoads().closeGap(TokenRange.ALL, () -> {});
        }
        rate.start();
        Metrics metrics = environment.metrics();
        var purging = new PurgeContext(
                settings,
                environment,
                clusterClock,
                peers,
                copy.getPublishedRanges(),
                copy.getStore(),
                copy.getBounds());
        new RecordSource(pulls, sharedRanges, sendThrottle, this::isCopyingRanges).registerHandlers();
        new FileSource(pulls, sendThrottle, hiddenRecordEraser::isUnfinished).registerHandlers();
        new ExportSource(pulls, hiddenRecordEraser::isUnfinished).registerHandlers();
        new PurgeParticipant(purging, barrier, restoreMarker).registerHandler();
        copy.getFeed().detectEmptyStore();
        new ContinuousRepair(pulls, settings.polling().interval(), sharedRanges, this::isCopyingRanges).start();
        TombstoneSweeper.startSweepers(
                purging, localProcess, new PromiseCloser(environment, keyReader), copy::isObsolete);
        hiddenRecordEraser.start();
        metrics.registerGauge(
                "streaming_limit_bytes_per_second",
                "The streaming rate that client latency allows",
                rate::getBytesPerSecond);
    }

    /** Runs {@code onDurable} once the purge bounds are on disk, and retries a failed write. Only they mark salvaged records after a restart. */
    public void persistBounds(Runnable onDurable) {
        copy.getBounds().save(failure -> {
            if (failure == null) {
                onDurable.run();
            } else {
                environment.loop().schedule(settings.polling().interval(), () -> persistBounds(onDurable));
            }
        });
    }

    public MinimumRate getMinimumRate() {
        return rate.getMinimumRate();
    }

    public RangeTransfer getRangeTransfer() {
        return transfers;
    }

    /** Returns the ranges whose records have outlasted their metadata, and are neither erased nor recovered yet. */
    public RangeSet findRangesWithUnknownBounds() {
        RangeSet ranges = copy.getBounds().getSnapshot().findRanges(PurgeBounds::isUnknown);
        return ranges.subtract(copy.findOwnedRanges(ranges));
    }

    /** Returns the tokens that running transfers have merged, of ranges that they have not finished. */
    public RangeSet findPartlyMergedRanges() {
        return transfers.findPartlyMergedRanges();
    }

    /** Returns the fence, which any thread may read. */
    public PurgeFence getPurgeFence() {
        return copy.getBounds();
    }

    /** Returns the fence, which any thread may read. */
    public LoadFence getLoadFence() {
        return copy.getLoadFence();
    }

    /** Returns the fence, which any thread may read. */
    public ReservationFence getReservationFence() {
        return copy.getReservationFence();
    }

    public PullContext getPullContext() {
        return pulls;
    }

    public Throttle getSendThrottle() {
        return sendThrottle;
    }

    public SharedRanges getSharedRanges() {
        return sharedRanges;
    }

    /** Comparisons wait meanwhile, since they would only find the records that are about to arrive. */
    private boolean isCopyingRanges() {
        return transfers.isTransferring() || restoreMarker.isActive();
    }
}
