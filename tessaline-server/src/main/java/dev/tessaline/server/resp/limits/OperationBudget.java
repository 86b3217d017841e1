package dev.tessaline.server.resp.limits;

import dev.tessaline.core.store.VersionedValue;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bound on the operations that a node runs at once, as one data loop sees it. Each operation holds a share: the bytes that
 * it has on the network, or a minimum that bounds the number of small ones. Without the bound, values would overflow the
 * transport's queues, and resending what those drop would make the overload worse.
 *
 * <p>Small shares come from a queue of the loop, so they touch no shared state and never wait behind large ones. Large shares
 * come from one queue for the node, because the loops share the transport's memory for large frames. Confined to its loop.
 */
public final class OperationBudget {
    public static final int MIN_LARGE_SHARE_BYTES = 256 << 10;

    /** Every running operation hedges and resends when replicas are slow, so their number bounds that extra load. */
    private static final int MAX_OPERATIONS_PER_LOOP = 2048;

    private static final long MAX_LOOP_CAPACITY_BYTES = 16 << 20;
    private static final int SMALL_CAPACITY_DIVISOR = 4;
    /** A value is sent to up to three peers, and the transport's budget for large frames is at least a quarter of the clients'. */
    private static final int LARGE_CAPACITY_DIVISOR = 12;

    private final AdmissionQueue smallShares;
    private final AdmissionQueue largeShares;
    private final long contendedBytes;
    private final int minShareBytes;
    private int activeConnectionCount;

    private OperationBudget(long capacityBytes, AdmissionQueue largeShares) {
        this.smallShares = new AdmissionQueue(capacityBytes);
        this.largeShares = largeShares;
        this.contendedBytes = capacityBytes / 2;
        this.minShareBytes = (int) (capacityBytes / MAX_OPERATIONS_PER_LOOP);
    }

    /** Returns the budget of each data loop of a node whose client buffers have {@code maxBufferedBytes}. */
    public static List<OperationBudget> createForLoops(long maxBufferedBytes, int loopCount) {
        var largeShares = new AdmissionQueue(Math.ceilDiv(maxBufferedBytes, LARGE_CAPACITY_DIVISOR));
        long capacityBytes = Math.clamp(
                maxBufferedBytes / SMALL_CAPACITY_DIVISOR / loopCount,
                MAX_OPERATIONS_PER_LOOP,
                MAX_LOOP_CAPACITY_BYTES);
        return Stream.generate(() -> new OperationBudget(capacityBytes, largeShares))
                .limit(loopCount)
                .toList();
    }

    public int getShareBytes(int transferBytes) {
        return Math.max(minShareBytes, transferBytes);
    }

    public AdmissionQueue getQueue(int shareBytes) {
        return shareBytes < MIN_LARGE_SHARE_BYTES ? smallShares : largeShares;
    }

    /** Returns the largest value that a share allows to read. The margin lets most reads succeed at the first attempt. */
    public int getMaxReadBytes(int shareBytes) {
        return Math.min(2 * shareBytes + minShareBytes, VersionedValue.MAX_VALUE_BYTES);
    }

    /**
     * Returns whether a connection that holds {@code heldBytes} should wait for its own operations. Deep pipelines thus divide half
     * of the capacity evenly, and the last quarter is left to connections that have no running operation.
     */
    public boolean exceedsFairShare(long heldBytes) {
        long usedBytes = smallShares.getUsedSize();
        return usedBytes
                >= contendedBytes + (heldBytes * activeConnectionCount >= contendedBytes ? 0 : contendedBytes / 2);
    }

    /** Counts the connections that have running operations. */
    public void addActiveConnections(int count) {
        activeConnectionCount += count;
    }
}
