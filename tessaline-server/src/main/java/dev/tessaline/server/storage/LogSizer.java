package dev.tessaline.server.storage;

import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.hot.HeaderLog;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.function.LongPredicate;

/**
 * Fits the log to one round of the writes, so that keys which are overwritten in turn never reach the cold store. While the
 * oldest entries are still the latest of their keys, the lap is extended. Once they are overwritten they are dropped, down to the
 * size that fits in memory, and a lap with much unused space ends early. See journal/log-larger-than-memory.md.
 *
 * <p>Below that size, it drops the oldest entries only if practically none is live. The laps are then <b>short</b>, and rewrite
 * few distinct blocks, which a disk with a write cache absorbs without a stall. If more keys become hot, the tail skips the rest of a short lap, so
 * that the log can still grow. See journal/disk-stalls.md. Used by the
 * appending thread.
 */
final class LogSizer {
    /** A checkpoint is due when less than this fraction of the log, at most of the one that fits in memory, or of the memory for headers, is free. */
    private static final int RESERVE_DIVISOR = 16;

    /** A long lap cannot grow while the head is in the previous one, so it keeps this fraction free for a longer round. */
    private static final double MIN_FREE_FRACTION = 1.0 / 6;

    private static final double MAX_FREE_FRACTION = 1.0 / 3;

    /** A skip is due shortly before the checkpoint that would copy live entries. */
    private static final double SKIP_RESERVE_MULTIPLE = 1.125;

    private static final int GROWTH_DIVISOR = 16;
    private static final int SPARSE_STEP_DIVISOR = 6;

    /** If checkpoints of overwritten entries take too long for the reserve, the log that fits in memory gets up to this fraction more. */
    private static final int SLACK_DIVISOR = 3;

    private static final double MIN_LIVE_FRACTION = 0.03;

    /** A short lap copies up to this fraction of live bytes to the cold store, so that a few keys cannot keep it long. */
    private static final double MAX_STRAY_FRACTION = 0.001;

    /** The log grows only while recent writes have at most this many bytes of large values per other byte. */
    private static final int MAX_LARGE_VALUE_RATIO = 2;

    private static final int SAMPLE_RUN_COUNT = 8;
    private static final int SAMPLE_RUN_LENGTH = 16;
    private static final int PRECISE_SAMPLE_RUN_LENGTH = 512;

    /** A small sample can show up to this fraction by chance, and a live head is sampled at the same entries again. */
    private static final double MAX_DOUBTFUL_LIVE_FRACTION = 0.3;

    private static final int SAMPLES_PER_STEP = 4;

    /** A file system may discard the blocks that a truncation frees, and the next sync waits for that. */
    private static final long TRIM_STEP_BYTES = 4L << 20;

    private final DataDirectory directory;
    private final StorageSettings settings;
    private final HotStore hot;
    private final HeaderLog headers;
    private final RingLog log;
    private long nextSamplePosition;
    private boolean headLive;
    private boolean headOverwritten;

    /** The recent large values beyond that ratio. An import of them must not accumulate behind a live head. */
    private long largeValueExcessBytes;

    LogSizer(RecordDatabase records, DataDirectory directory) {
        this.directory = directory;
        settings = records.settings();
        hot = records.hot();
        headers = hot.getHeaders();
        log = hot.getLog();
    }

    /** Returns the used fraction of the space that is kept free for the time of a checkpoint; negative if none is used. */
    double getReserveUsage() {
        long freeLogBytes = log.getUsableBytes() - log.getUsedBytes(log.getTail());
        return Math.max(1 - (double) freeLogBytes / getReserveBytes(), getHeaderReserveUsage());
    }

    boolean isCheckpointDue() {
        long keptBytes = headOverwritten ? settings.getMinLogBytes() : settings.getLogBytes();
        return getReserveUsage() > 0 || (!headLive && log.getUsedBytes(log.getTail()) > keptBytes - getReserveBytes());
    }

    /** Returns the position one step after the head, or further if a grown log has only overwritten entries there. For the checkpoint thread. */
    long chooseCheckpointTarget() {
        long usedBytes = log.getUsedBytes(hot.getPosition());
        long limit = log.getHead() + usedBytes - settings.getMinLogBytes();
        long target = log.getHead() + settings.getCheckpointBytes();
        long tail = headers.getTail();
        for (long address = headers.getHead();
                address < tail && target < limit && !hot.isLive(address);
                address = headers.getNextAddress(address)) {
            if (headers.isFrameStart(address)) {
                target = Math.max(target, headers.getFramePosition(address));
            }
        }
        boolean shortLap = hasShortLaps() && usedBytes < settings.getLogBytes() - 2 * getReserveBytes();
        return shortLap ? target : Math.max(target, findSparseEnd());
    }

    private boolean hasShortLaps() {
        return settings.getMinLogBytes() < settings.getLogBytes() && directory.hasSkippingLog();
    }

    private long getReserveBytes() {
        return Math.max(
                settings.getCheckpointBytes(),
                Math.min(log.getUsableBytes(), settings.getLogBytes()) / RESERVE_DIVISOR);
    }

    /**
     * Returns the end of up to several steps in which some entries are live, but few. Each checkpoint that copies any writes table
     * files, and the compactions that follow cost the same however small those are.
     */
    private long findSparseEnd() {
        long stepEnd = log.getHead() + settings.getCheckpointBytes();
        long limit = log.getHead() + settings.getLogBytes() / SPARSE_STEP_DIVISOR;
        long end = stepEnd;
        int entryCount = 0;
        int liveCount = 0;
        long tail = headers.getTail();
        for (long address = headers.getHead(); address < tail; address = headers.getNextAddress(address)) {
            if (headers.isFrameStart(address) && headers.getFramePosition(address) >= stepEnd) {
                if (headers.getFramePosition(address) > limit
                        || liveCount == 0
                        || liveCount > MIN_LIVE_FRACTION * entryCount) {
                    break;
                }
                end = headers.getFramePosition(address);
            }
            entryCount++;
            liveCount += hot.isLive(address) ? 1 : 0;
        }
        return end;
    }

    /** Moves the end of the lap if that is useful and possible. Call it before each frame. */
    void adjustSize(FrameBuilder frame) throws IOException {
        long smallBytes = (long) frame.getPayloadBytes() - frame.getLargeValueBytes();
        long windowBytes = 2 * settings.getCheckpointBytes();
        largeValueExcessBytes = Math.clamp(
                largeValueExcessBytes + frame.getLargeValueBytes() - MAX_LARGE_VALUE_RATIO * smallBytes,
                0L,
                windowBytes);
        long usableBytes = log.getUsableBytes();
        long usedBytes = log.getUsedBytes(log.getTail());
        // A move of either end makes the sample outdated.
        if (log.getHead() + log.getTail() >= nextSamplePosition) {
            nextSamplePosition = log.getHead() + log.getTail() + settings.getCheckpointBytes() / SAMPLES_PER_STEP;
            headLive = isHeadLive();
            headOverwritten = !headLive
                    && hasShortLaps()
                    && sampleLiveFraction(PRECISE_SAMPLE_RUN_LENGTH, hot::isLive) <= MAX_STRAY_FRACTION;
            log.trimFile(TRIM_STEP_BYTES, settings.getLogBytes());
        }
        if (log.canSkip() && isSkipDue(usableBytes - usedBytes - frame.getPayloadBytes())) {
            log.requestSkip();
            return;
        }
        if (!log.isResizable() || !directory.hasResizableLog()) {
            return;
        }
        long lapBytes = log.getOffset(log.getTail());
        if (canEndLap(lapBytes) && usedBytes < (1 - MAX_FREE_FRACTION) * lapBytes) {
            log.setUsableBytes(lapBytes);
        } else if (usableBytes < settings.getLogBytes() && hasShortLaps()) {
            log.setUsableBytes(settings.getLogBytes());
        } else if (usedBytes > (1 - MIN_FREE_FRACTION) * usableBytes) {
            if (headLive
                    && largeValueExcessBytes < windowBytes / 2
                    && directory.getSpace().isAmple()) {
                log.setUsableBytes(Math.min(settings.getMaxLogBytes(), usableBytes + usableBytes / GROWTH_DIVISOR));
            } else if (!headLive
                    && getReserveUsage() > 0.5
                    && directory.getSpace().isAmple()) {
                log.setUsableBytes(Math.max(
                        usableBytes,
                        Math.min(
                                settings.getMaxLogBytes(),
                                settings.getLogBytes() + settings.getLogBytes() / SLACK_DIVISOR)));
            }
        }
    }

    private boolean isSkipDue(long freeBytes) {
        return !headOverwritten
                && freeBytes < SKIP_RESERVE_MULTIPLE * getReserveBytes()
                && isShortLap(log.getUsableBytes())
                && directory.getSpace().isAmple();
    }

    private boolean canEndLap(long lapBytes) {
        return lapBytes >= settings.getLogBytes() || (lapBytes >= settings.getMinLogBytes() && isShortLap(lapBytes));
    }

    /** A lap may be shorter than the log that fits in memory only if the next one could skip it. */
    private boolean isShortLap(long usableBytes) {
        return hasShortLaps()
                && usableBytes < settings.getLogBytes()
                && RingLog.computeUsableBytesAfterSkip(usableBytes) <= settings.getMaxLogBytes();
    }

    private double getHeaderReserveUsage() {
        return 1 - RESERVE_DIVISOR * (1 - (double) headers.getUsedBytes() / settings.getMaxHeaderBytes());
    }

    /** Large values count as overwritten: the cold store rarely rewrites them, and a log full of them would slow all later writes. */
    private boolean isHeadLive() {
        LongPredicate isLive = address -> headers.isSmallRecord(address) && hot.isLive(address);
        double liveFraction = sampleLiveFraction(SAMPLE_RUN_LENGTH, isLive);
        if (liveFraction > MIN_LIVE_FRACTION && liveFraction <= MAX_DOUBTFUL_LIVE_FRACTION) {
            liveFraction = sampleLiveFraction(PRECISE_SAMPLE_RUN_LENGTH, isLive);
        }
        return liveFraction > MIN_LIVE_FRACTION;
    }

    /** Samples the bytes that the next two checkpoints would pass; a concurrent checkpoint at worst distorts the sample. */
    private double sampleLiveFraction(int runLength, LongPredicate isLive) {
        long head = headers.getHead();
        long end = headers.findAddress(log.getHead() + 2 * settings.getCheckpointBytes(), headers.getTail());
        long strideBytes = (end - head) / SAMPLE_RUN_COUNT;
        int pageBytes = hot.getPool().getPageBytes();
        long sampleBytes = 0;
        long liveBytes = 0;
        long address = head;
        for (int run = 0; run < SAMPLE_RUN_COUNT; run++) {
            long start = head + run * strideBytes;
            // Only the start of a page is known to have a header.
            address = Math.max(address, start & -pageBytes);
            while (strideBytes < pageBytes && address < start) {
                address = headers.getNextAddress(address);
            }
            for (int index = 0; index < runLength && address < start + strideBytes; index++) {
                int entryBytes = headers.getEntryBytes(address);
                sampleBytes += entryBytes;
                liveBytes += isLive.test(address) ? entryBytes : 0;
                address = headers.getNextAddress(address);
            }
        }
        return (double) liveBytes / Math.max(1, sampleBytes);
    }
}
