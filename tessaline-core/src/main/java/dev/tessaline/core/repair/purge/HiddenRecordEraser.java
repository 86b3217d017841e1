package dev.tessaline.core.repair.purge;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.BlockHashes;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.ScanPosition;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.pull.RangePull;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Erases the hidden records of release 0.6.0 from the local store, in one scan at feature level 5. Nothing reads them
 * at that level and no pull stores them, so the replicas need no agreement. A node that starts empty at level 5
 * finishes with its first page. Confined to the control loop.
 */
public final class HiddenRecordEraser {
    /** The ranges that are still to be scanned. An absent entry means the whole ring. */
    private static final String KEY = "repair/v1/hidden-record-ranges";

    private static final int PAGES_PER_SAVE = 16;

    private final PullContext context;
    private final RepairSettings.Purging settings;
    private final MetadataStore metadata;
    private final RecordStore store;
    private final EventLoop loop;
    private final Metrics.Counter erasedRecords;
    private ScanPosition position;
    private long pageCount;

    public HiddenRecordEraser(PullContext context, RepairSettings.Purging settings, MetadataStore metadata) {
        this.context = context;
        this.settings = settings;
        this.metadata = metadata;
        this.store = context.copy().getStore();
        this.loop = context.environment().loop();
        this.erasedRecords = context.environment()
                .metrics()
                .registerCounter("purged_hidden_records", "Hidden records of release 0.6.0 erased from the local copy");
        byte[] stored = metadata.load(KEY).get(KEY);
        this.position =
                new ScanPosition(stored == null ? RangeSet.ALL : new WireReader(stored).read(RangeSet::decode), null);
    }

    /** Returns whether the store may still hold a hidden record. */
    public boolean isUnfinished() {
        return !position.ranges().isEmpty();
    }

    public void start() {
        if (isUnfinished()) {
            waitForLevel(Duration.ZERO);
        }
    }

    /** After the level rises, {@code minimumAge} lets the stores, loads and purge rounds of the lower level finish. */
    private void waitForLevel(Duration scanDelay) {
        if (context.localProcess().isActive(FeatureLevel.LEVEL_5)) {
            schedulePage(scanDelay);
        } else {
            loop.schedule(settings.sweepInterval(), () -> waitForLevel(settings.minimumAge()));
        }
    }

    private void schedulePage(Duration delay) {
        loop.schedule(delay, () -> context.receiveThrottle().submit(Priority.BACKGROUND, this::readPage));
    }

    private void readPage(Throttle.Permit permit) {
        Consumer<Page<RecordHeader>> onPage = page -> {
            permit.release(BlockHashes.estimateScanBytes(page));
            erasePage(page);
        };
        Consumer<Exception> onFailure = _ -> {
            permit.release(0);
            schedulePage(settings.sweepInterval());
        };
        store.scanHeaders(
                position.ranges().getRanges().getFirst(),
                position.afterKey(),
                context.settings().pageHeaderCount(),
                Callback.of(onPage, onFailure));
    }

    private void erasePage(Page<RecordHeader> page) {
        List<RecordHeader> headers = page.items().stream()
                .filter(header -> context.copy().isObsolete(header.key()))
                .toList();
        ScanPosition next = page.complete()
                ? new ScanPosition(RangeSet.EMPTY, null)
                : position.advancePast(page.items().getLast().key());
        Completion onErased = continueOrRepeatPage(() -> {
            erasedRecords.add(headers.size());
            savePosition(next, continueOrRepeatPage(() -> continueAt(next)));
        });
        if (headers.isEmpty()) {
            onErased.onComplete(null);
        } else {
            store.purge(headers, onErased);
        }
    }

    private void savePosition(ScanPosition next, Completion onSaved) {
        if (next.ranges().isEmpty() || ++pageCount % PAGES_PER_SAVE == 0) {
            var batch = new MetadataBatch();
            batch.put(KEY, next.ranges());
            metadata.write(batch, onSaved);
        } else {
            onSaved.onComplete(null);
        }
    }

    private void continueAt(ScanPosition next) {
        position = next;
        if (!next.ranges().isEmpty()) {
            schedulePage(context.rate().isServingClients() ? RangePull.BACKGROUND_PAGE_DELAY : Duration.ZERO);
        }
    }

    private Completion continueOrRepeatPage(Runnable nextStep) {
        return failure -> {
            if (failure == null) {
                nextStep.run();
            } else {
                schedulePage(settings.sweepInterval());
            }
        };
    }
}
