package dev.tessaline.core.replication;

import dev.tessaline.core.store.VersionedValue;
import java.util.List;

/**
 * Bounds the work of one coordinator at two levels. Confined to one data loop.
 *
 * <p>Admission bounds memory and waiting time: beyond it, requests are refused. The window bounds the value bytes that are
 * on the network: beyond it, admitted batches wait. Without the window, large values overflow the send queues of the
 * transport, and resending what those drop makes the overload worse. Large and small batches each have a window, so
 * that small requests do not wait behind a large value.
 */
final class FlowControl {
    /** While replicas answer slowly, only this fraction of the usual number of requests is admitted. */
    private static final int CONGESTED_LIMIT_DIVISOR = 4;

    /** Every running batch hedges and resends when replicas are slow, so their number bounds that extra load. */
    private static final int MAX_RUNNING_BATCHES = 1024;

    private static final int MIN_LARGE_SHARE_BYTES = 256 << 10;
    private static final int WINDOW_DIVISOR = 8;
    private static final long MAX_WINDOW_BYTES = 8 << 20;
    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    private final ReplicationSettings settings;
    private final PeerLatencies latencies;
    private final long windowBytes;
    private int pendingCount;
    private long pendingBytes;
    private long usedSmallWindowBytes;
    private long usedLargeWindowBytes;
    private int meanReadBytes;

    FlowControl(ReplicationSettings settings, PeerLatencies latencies) {
        this.settings = settings;
        this.latencies = latencies;
        this.windowBytes = Math.clamp(settings.maxPendingBytes() / WINDOW_DIVISOR, 1, MAX_WINDOW_BYTES);
    }

    boolean tryAdmitRequest(int sizeBytes) {
        int maxCount = settings.maxPendingRequests();
        if (pendingCount >= maxCount
                || pendingBytes >= settings.maxPendingBytes()
                || (pendingCount > maxCount / CONGESTED_LIMIT_DIVISOR && latencies.isCongested())) {
            return false;
        }
        pendingCount++;
        pendingBytes += sizeBytes;
        return true;
    }

    void releaseRequest(int sizeBytes) {
        pendingCount--;
        pendingBytes -= sizeBytes;
    }

    static boolean isLarge(int shareBytes) {
        return shareBytes >= MIN_LARGE_SHARE_BYTES;
    }

    boolean isWindowOpen(boolean large) {
        return (large ? usedLargeWindowBytes : usedSmallWindowBytes) < windowBytes;
    }

    /** Returns the share of the window that a batch of {@code requests} is expected to need. */
    int estimateWindowShare(List<ClientRequest> requests) {
        int sizeBytes = requests.getFirst() instanceof ClientRequest.Get ? meanReadBytes : 0;
        for (int index = 0; index < requests.size(); index++) {
            sizeBytes = Math.max(sizeBytes, requests.get(index).getValueLength());
        }
        return Math.max(sizeBytes, (int) (windowBytes / MAX_RUNNING_BATCHES));
    }

    /**
     * Returns the largest value that a batch with a share of {@code shareBytes} may read. The margin lets most reads succeed
     * at the first attempt, and its sum over all batches is bounded.
     */
    int getMaxReadBytes(int shareBytes) {
        long marginBytes = shareBytes + settings.maxPendingBytes() / settings.maxPendingRequests();
        return Math.clamp(shareBytes + marginBytes, 1, VersionedValue.MAX_VALUE_BYTES);
    }

    void acquireWindow(int sizeBytes) {
        if (isLarge(sizeBytes)) {
            usedLargeWindowBytes += sizeBytes;
        } else {
            usedSmallWindowBytes += sizeBytes;
        }
    }

    void releaseWindow(int sizeBytes) {
        if (isLarge(sizeBytes)) {
            usedLargeWindowBytes -= sizeBytes;
        } else {
            usedSmallWindowBytes -= sizeBytes;
        }
    }

    void recordReadSize(int valueBytes) {
        meanReadBytes += (valueBytes - meanReadBytes) / SMOOTHING_SAMPLE_COUNT;
    }
}
