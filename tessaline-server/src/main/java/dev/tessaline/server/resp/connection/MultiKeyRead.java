package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.system.HeapPages;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of one command. It reserves the estimated size of its whole reply before it starts, and more if the values turn out
 * larger.
 */
final class MultiKeyRead extends MultiKeyCommand {
    /** An estimate may be far too high, so it claims at most this part of the largest reply. */
    private static final int MAX_ESTIMATE_DIVISOR = 8;

    private final ReadResults results = new ReadResults();
    private boolean returnsValues;
    private long reservedBytes;
    /** The parts of {@code reservedBytes} that finished and running operations use. */
    private long resultBytes;

    private long runningBytes;
    /** The part of {@code resultBytes} that does not count towards the limit of a reply; see {@link HeapPages}. */
    private long paddingBytes;
    /** What an earlier attempt failed to reserve. */
    private long requiredBytes;
    /** The largest value that has exceeded its estimate. */
    private int knownValueBytes;

    private int nextReadBytes;

    MultiKeyRead(Request request) {
        super(request);
    }

    /** The reply has the values if {@code withValues}, and otherwise their number. */
    void readKeys(boolean withValues) {
        returnsValues = withValues;
        requiredBytes = 0;
        knownValueBytes = 0;
        submit(Redirector.Effect.MULTI_KEY_READ);
        results.prepare(returnsValues, getKeyCount());
    }

    /** Discards the results. Each running operation releases its own memory when it ends. */
    void restart() {
        release();
        beginAttempt();
        results.prepare(returnsValues, getKeyCount());
    }

    void writeValues(ReplyWriter writer) {
        results.writeValues(writer);
    }

    void release() {
        results.clear(getAdmission().getLoop());
        getAdmission().getAccount().release(reservedBytes - runningBytes);
        reservedBytes = 0;
        resultBytes = 0;
        runningBytes = 0;
        paddingBytes = 0;
    }

    @Override
    Progress reserveMemory() {
        ValueSizeEstimator sizes = request.getSession().valueSizes;
        if (getAdmission().getRunningCount() >= sizes.getMaxReadCount()) {
            return Progress.AWAITING_OPERATION;
        }
        nextReadBytes = Math.max(sizes.getHighBytes(), knownValueBytes);
        long roomBytes = getRemainingReplyBytes() - runningBytes;
        if (nextReadBytes > roomBytes) {
            if (getRunningCount() > 0) {
                return Progress.AWAITING_OPERATION;
            }
            nextReadBytes = (int) Math.max(1, roomBytes);
        }
        int paddedBytes = HeapPages.getPaddedBytes(nextReadBytes);
        if (reservedBytes == 0) {
            return tryReserve(paddedBytes, nextReadBytes, Priority.OLDEST) ? Progress.STARTED : Progress.AWAITING_ROOM;
        }
        if (tryReserve(paddedBytes, nextReadBytes, Priority.RUNNING)) {
            return Progress.STARTED;
        }
        return getRunningCount() > 0 || tryAbortAttempt() ? Progress.AWAITING_OPERATION : Progress.AWAITING_ROOM;
    }

    /** Makes sure that {@code byteCount} more are reserved, and expects {@code valueBytes} for each unfinished key. */
    private boolean tryReserve(long byteCount, int valueBytes, Priority priorityIfOldest) {
        long neededBytes = resultBytes + runningBytes + byteCount;
        if (neededBytes <= reservedBytes) {
            return true;
        }
        long maxBytes = request.getMaxReplyBytes();
        long expectedBytes =
                (long) getUnfinishedCount() * (HeapPages.getPaddedBytes(valueBytes) + ReadResults.OVERHEAD_BYTES);
        long estimatedBytes =
                resultBytes + Math.min(expectedBytes, Math.max(maxBytes / MAX_ESTIMATE_DIVISOR, resultBytes));
        // Padding at most doubles a reply. That of the finished keys stands for that of as many more.
        long maxPaddedBytes = maxBytes + Math.min(2 * paddingBytes, maxBytes);
        long totalBytes = Math.max(Math.max(neededBytes, requiredBytes), Math.min(maxPaddedBytes, estimatedBytes));
        BufferBudget.Account account = getAdmission().getAccount();
        if (!account.tryReserve(totalBytes - reservedBytes, isOldest() ? priorityIfOldest : Priority.PIPELINED)) {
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

    @Override
    int estimateValueBytes(int argumentIndex) {
        return Math.max(request.getSession().valueSizes.getMeanBytes(), getKeyCount() == 1 ? knownValueBytes : 0);
    }

    @Override
    void prepareOperation(KeyOperation operation, int argumentIndex) {
        operation.prepareGet();
        operation.readBytes = nextReadBytes;
        runningBytes += operation.getReservedBytes();
    }

    @Override
    boolean tryGrowOperation(KeyOperation operation, int valueBytes) {
        if (valueBytes > knownValueBytes) {
            knownValueBytes = valueBytes;
            request.getSession().valueSizes.recordValue(valueBytes);
        }
        checkReplySize(valueBytes);
        int missingBytes = HeapPages.getGrowthBytes(operation.readBytes, valueBytes);
        if (hasFailed()) {
            return false;
        }
        if (!tryReserve(missingBytes, valueBytes, Priority.RUNNING)) {
            getAdmission().getShare().recordMemoryShortage();
            return false;
        }
        int costBytes = getAdmission().getShare().tryGrow(operation.costBytes, valueBytes);
        if (costBytes == 0) {
            return false;
        }
        operation.costBytes = costBytes;
        operation.readBytes = Math.max(operation.readBytes, valueBytes);
        runningBytes += missingBytes;
        return true;
    }

    @Override
    boolean tryAbortAttempt() {
        return hasFailed() || request.getConnection().tryRestartReads(request);
    }

    @Override
    void handleResult(KeyOperation operation, boolean keyExisted) {
        int valueBytes = Math.max(0, operation.getRecord().getValueLength());
        request.getSession().valueSizes.recordValue(valueBytes);
        runningBytes -= operation.getReservedBytes();
        int valuePaddingBytes = results.getPaddingBytes(valueBytes);
        long sizeBytes = results.addResult(operation, getAdmission().getLoop());
        checkReplySize(sizeBytes);
        sizeBytes += valuePaddingBytes;
        // A read that shared the query of another one has had no chance to reserve memory for the value.
        if (resultBytes + runningBytes + sizeBytes > reservedBytes && !reserveUnexpectedResult(sizeBytes, valueBytes)) {
            return;
        }
        resultBytes += sizeBytes;
        paddingBytes += valuePaddingBytes;
        finishOperation();
    }

    /** Returns false if the command has restarted instead. */
    private boolean reserveUnexpectedResult(long sizeBytes, int valueBytes) {
        knownValueBytes = Math.max(knownValueBytes, valueBytes);
        if (!hasFailed() && tryReserve(sizeBytes, valueBytes, Priority.RUNNING)) {
            return true;
        }
        if (!hasFailed() && tryAbortAttempt()) {
            return false;
        }
        long missingBytes = resultBytes + runningBytes + sizeBytes - reservedBytes;
        getAdmission().getAccount().reserve(missingBytes);
        reservedBytes += missingBytes;
        return true;
    }

    private long getRemainingReplyBytes() {
        return request.getMaxReplyBytes() - (resultBytes - paddingBytes);
    }

    private void checkReplySize(long additionalBytes) {
        if (additionalBytes > getRemainingReplyBytes()) {
            recordFailure(request.createReplySizeError());
        }
    }

    @Override
    void handleFailure(KeyOperation operation, RequestException cause) {
        runningBytes -= operation.getReservedBytes();
        operation.recycle(getAdmission().getLoop());
        recordFailure(Reply.ofFailure(cause));
        finishOperation();
    }

    @Override
    void completeRequest(@Nullable Reply firstFailure) {
        if (firstFailure != null) {
            release();
            request.complete(firstFailure);
            return;
        }
        getAdmission().getAccount().release(reservedBytes - resultBytes);
        reservedBytes = resultBytes;
        request.completeWithReserved(results.combineResults());
    }
}
