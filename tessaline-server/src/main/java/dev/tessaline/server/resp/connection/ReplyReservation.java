package dev.tessaline.server.resp.connection;

import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.system.HeapPages;

/**
 * The memory of a {@link MultiKeyCommand} that reads. It covers the estimated size of the whole reply before the first
 * operation starts, and grows if the values turn out larger. Confined to the loop of its request.
 */
final class ReplyReservation {
    /** An estimate may be far too high, so it claims at most this part of the largest reply. */
    private static final int MAX_ESTIMATE_DIVISOR = 8;

    private final Request request;
    private long reservedBytes;
    /** The parts of {@code reservedBytes} that finished and running operations use. */
    private long resultBytes;

    private long runningBytes;
    /** The part of {@code resultBytes} that does not count towards the limit of a reply; see {@link HeapPages}. */
    private long paddingBytes;
    /** What an earlier attempt failed to reserve. */
    private long requiredBytes;

    ReplyReservation(Request request) {
        this.request = request;
    }

    /** Forgets the attempts of the previous command. */
    void beginCommand() {
        requiredBytes = 0;
    }

    boolean isEmpty() {
        return reservedBytes == 0;
    }

    /** Returns by how much the results so far may grow within the limit of a reply. */
    long getRemainingReplyBytes() {
        return request.getMaxReplyBytes() - (resultBytes - paddingBytes);
    }

    long getRunningBytes() {
        return runningBytes;
    }

    /** Makes sure that {@code byteCount} more are reserved, and expects {@code valueBytes} for each unfinished key. */
    boolean tryReserve(long byteCount, int valueBytes, int unfinishedCount, Priority priorityIfOldest) {
        long neededBytes = resultBytes + runningBytes + byteCount;
        if (neededBytes <= reservedBytes) {
            return true;
        }
        long maxBytes = request.getMaxReplyBytes();
        long expectedBytes =
                (long) unfinishedCount * (HeapPages.getPaddedBytes(valueBytes) + KeyResults.OVERHEAD_BYTES);
        long estimatedBytes =
                resultBytes + Math.min(expectedBytes, Math.max(maxBytes / MAX_ESTIMATE_DIVISOR, resultBytes));
        // Padding at most doubles a reply. That of the finished keys stands for that of as many more.
        long maxPaddedBytes = maxBytes + Math.min(2 * paddingBytes, maxBytes);
        long totalBytes = Math.max(Math.max(neededBytes, requiredBytes), Math.min(maxPaddedBytes, estimatedBytes));
        Priority priority = request.isOldest() ? priorityIfOldest : Priority.PIPELINED;
        if (!getAccount().tryReserve(totalBytes - reservedBytes, priority)) {
            if (reservedBytes > 0) {
                // The doubling bounds the number of attempts.
                long nextBytes = Math.min(resultBytes + expectedBytes, 2 * reservedBytes);
                requiredBytes = Math.max(requiredBytes, Math.min(maxPaddedBytes, Math.max(totalBytes, nextBytes)));
            }
            return false;
        }
        reservedBytes = totalBytes;
        return true;
    }

    /** Moves reserved memory to or from a running {@code operation}, so that it has room for {@code valueBytes}. */
    void setReadBytes(KeyOperation operation, int valueBytes) {
        runningBytes += HeapPages.getPaddedBytes(valueBytes) - HeapPages.getPaddedBytes(operation.readBytes);
        operation.readBytes = valueBytes;
    }

    boolean hasRoomForResult(long sizeBytes) {
        return resultBytes + runningBytes + sizeBytes <= reservedBytes;
    }

    /** Counts a result, even beyond the budget. {@code sizeBytes} includes {@code resultPaddingBytes}. */
    void addResult(long sizeBytes, int resultPaddingBytes) {
        resultBytes += sizeBytes;
        paddingBytes += resultPaddingBytes;
        long missingBytes = resultBytes + runningBytes - reservedBytes;
        if (missingBytes > 0) {
            getAccount().reserve(missingBytes);
            reservedBytes += missingBytes;
        }
    }

    /** Keeps only the memory of the results, once no operation runs. */
    void releaseSurplus() {
        getAccount().release(reservedBytes - resultBytes);
        reservedBytes = resultBytes;
    }

    /** Each running operation keeps its part, and releases it when it ends. */
    void release() {
        getAccount().release(reservedBytes - runningBytes);
        reservedBytes = 0;
        resultBytes = 0;
        runningBytes = 0;
        paddingBytes = 0;
    }

    private BufferBudget.Account getAccount() {
        return request.getConnection().getAccount();
    }
}
