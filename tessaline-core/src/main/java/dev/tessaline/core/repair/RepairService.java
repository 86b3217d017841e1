package dev.tessaline.core.repair;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.RangeTransfer;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.persistence.ChangeLogGaps;
import dev.tessaline.core.repair.persistence.CursorTable;
import dev.tessaline.core.repair.persistence.PurgeBoundsTable;
import dev.tessaline.core.replication.PurgeFence;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.RecordStore;
import java.util.function.BooleanSupplier;

/** Assembles streaming, continuous repair and tombstone purging for one node. Confined to the control loop. */
public final class RepairService {
    private final RepairContext context;
    private final DataPlaneBarrier barrier;
    private final StreamingRate rate;
    private final SharedRanges sharedRanges;
    private final TransferManager transfers;

    /** The storage of the node, as its control loop sees it. */
    public record Storage(
            RecordStore records, MetadataStore metadata, DataPlaneBarrier barrier, DiskCondition condition) {}

    /**
     * Loads the persisted state, so that the fence is valid before any request is served.
     *
     * @param clientActivity tells whether the node has served a client since the previous call
     */
    public RepairService(
            RepairSettings settings,
            Environment environment,
            LocalProcess localProcess,
            Rpc rpc,
            ClusterView cluster,
            PublishedRanges publishedRanges,
            Storage storage,
            BooleanSupplier clientActivity) {
        RepairMetrics metrics = RepairMetrics.register(environment.metrics());
        PurgeBoundsTable bounds = new PurgeBoundsTable(storage.metadata);
        CursorTable cursors = new CursorTable(storage.metadata);
        ChangeLogGaps gaps = new ChangeLogGaps(storage.metadata);
        ChangeFeed feed = new ChangeFeed(storage.records, gaps, environment.clock(), settings);
        LocalCopy localCopy = new LocalCopy(storage.records, bounds, cursors, gaps, feed, metrics);
        localCopy.forgetUnreliableState(storage.condition);
        this.rate = new StreamingRate(
                environment,
                storage.barrier,
                clientActivity,
                settings.streaming().bytesPerSecond());
        int maxChunkCount = settings.streaming().maxConcurrentChunks();
        this.context = new RepairContext(
                settings,
                environment,
                rpc,
                cluster,
                publishedRanges,
                storage.records,
                metrics,
                bounds,
                cursors,
                feed,
                localCopy,
                new RangeLoads(storage.records, gaps, environment.clock()),
                rate,
                new Throttle(environment, maxChunkCount, rate, () -> false),
                new Throttle(environment, maxChunkCount, rate, storage.records::isBacklogged),
                new Throttle(environment, maxChunkCount, rate, () -> false));
        this.barrier = storage.barrier;
        this.sharedRanges = new SharedRanges(localProcess, publishedRanges);
        this.transfers = new TransferManager(context);
    }

    /** Starts to serve peers, to follow them, and to purge. */
    public void start() {

        new RecordSource(context, sharedRanges, transfers).registerHandlers();
        new PurgeParticipant(context, barrier).registerHandler();
        context.feed().detectEmptyStore();
        new ContinuousRepair(context, sharedRanges, transfers).start();
        new TombstoneSweeper(context).scheduleSweep();
        Metrics metrics = context.environment().metrics();
        metrics.registerGauge(
                "streaming_transfers", "Snapshot transfers that this node is receiving", transfers::getTransferCount);
        metrics.registerGauge(
                "streaming_limit_bytes_per_second",
                "The streaming rate that client latency allows",
                rate::getBytesPerSecond);
    }

    public RangeTransfer getRangeTransfer() {
        return transfers;
    }

    /** Returns the fence, which any thread may read. */
    public PurgeFence getPurgeFence() {
        return context.bounds();
    }
}
