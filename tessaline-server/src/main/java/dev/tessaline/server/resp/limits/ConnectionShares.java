package dev.tessaline.server.resp.limits;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.protocol.BufferBudget;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** What the running operations of one connection hold of the {@link OperationBudget} and the client buffers. Confined to its loop. */
public final class ConnectionShares {
    /** The sizes of a new connection's values are unknown. Each finished operation allows one more at a time. */
    private static final int INITIAL_CONCURRENCY = 16;

    private static final long MAX_TOTAL_RESULT_BYTES = 8 << 20;

    private final OperationBudget budget;
    private final BufferBudget.Account account;
    private final EventLoop loop;
    private final Clock clock;
    private long totalShareBytes;
    private long totalResultBytes;
    private int shareCount;
    private long maxShareCount = INITIAL_CONCURRENCY;

    public ConnectionShares(OperationBudget budget, BufferBudget.Account account, EventLoop loop, Clock clock) {
        this.budget = budget;
        this.account = account;
        this.loop = loop;
        this.clock = clock;
    }

    public boolean isEmpty() {
        return shareCount == 0;
    }

    /** Returns whether the next operation has to wait until one of this connection finishes. */
    public boolean isFull() {
        return shareCount >= maxShareCount
                || totalResultBytes >= MAX_TOTAL_RESULT_BYTES
                || budget.exceedsFairShare(totalShareBytes);
    }

    /** A result stays in memory until those before it are written, so a large one must not take the room that they may need. */
    public boolean hasRoomForEarlyResult(int resultBytes) {
        return resultBytes < OperationBudget.MIN_LARGE_SHARE_BYTES || account.leavesHalfFree(resultBytes);
    }

    /** Takes over {@code shareBytes} that were acquired from their queue, and {@code resultBytes} reserved in the account. */
    public Share addShare(int shareBytes, int resultBytes) {
        if (shareCount++ == 0) {
            budget.addActiveConnections(1);
        }
        Share share = new Share();
        share.setShareBytes(shareBytes);
        share.addResultBytes(resultBytes);
        return share;
    }

    /** What one operation holds until it is closed. */
    public final class Share {
        private int shareBytes;
        private int resultBytes;
        private boolean closed;

        public int getResultBytes() {
            return resultBytes;
        }

        /** A large value also needs its memory in advance, so that it is not read only to be refused. */
        public int getMaxReadBytes() {
            return Math.min(
                    budget.getMaxReadBytes(shareBytes), Math.max(resultBytes, OperationBudget.MIN_LARGE_SHARE_BYTES));
        }

        /** Reserves memory for a result of {@code valueBytes} if it is free now. */
        public boolean tryReserveResult(int valueBytes) {
            int missingBytes = valueBytes - resultBytes;
            if (missingBytes > 0 && account.tryReserve(missingBytes)) {
                addResultBytes(missingBytes);
            }
            return resultBytes >= valueBytes;
        }

        /**
         * Makes room for a value of {@code valueBytes}, or fails at {@code endNanos}. The present share is released first, so
         * waiters never hold one. The wait is urgent because the operation's timeout is running.
         *
         * @param isNextReply whether all earlier commands of the connection are answered
         */
        public void growShare(int valueBytes, long endNanos, BooleanSupplier isNextReply, Completion completion) {
            int newShareBytes = budget.getShareBytes(Math.max(shareBytes, valueBytes));
            releaseShareBytes();
            Duration maxWait = Duration.ofNanos(Math.max(0, endNanos - clock.getTimeNanos()));
            budget.getQueue(newShareBytes).acquire(newShareBytes, true, loop, maxWait, refusal -> {
                if (refusal == null) {
                    setShareBytes(newShareBytes);
                    reserveResult(valueBytes, endNanos, isNextReply, completion);
                } else {
                    completion.onComplete(refusal);
                }
            });
        }

        public void close() {
            closed = true;
            releaseShareBytes();
            account.release(resultBytes);
            totalResultBytes -= resultBytes;
            maxShareCount++;
            if (--shareCount == 0) {
                budget.addActiveConnections(-1);
            }
        }

        /** The share may have been closed meanwhile, because a scan can fail while some of its reads still run. */
        private void reserveResult(int valueBytes, long endNanos, BooleanSupplier isNextReply, Completion completion) {

            boolean mayReserve = isNextReply.getAsBoolean() || hasRoomForEarlyResult(valueBytes);
            if (!closed && mayReserve && tryReserveResult(valueBytes)) {
                completion.onComplete(null);
                return;
            }
            releaseShareBytes();
            if (closed || clock.getTimeNanos() - endNanos >= 0) {
                completion.onComplete(new RequestException(RequestException.Kind.OVERLOADED));
            } else {
                loop.schedule(
                        BufferBudget.POLL_INTERVAL, () -> growShare(valueBytes, endNanos, isNextReply, completion));
            }
        }

        private void releaseShareBytes() {
            budget.getQueue(shareBytes).release(shareBytes);
            setShareBytes(0);
        }

        private void setShareBytes(int newShareBytes) {
            totalShareBytes += newShareBytes - shareBytes;
            shareBytes = newShareBytes;
        }

        private void addResultBytes(int byteCount) {
            resultBytes += byteCount;
            totalResultBytes += byteCount;
        }
    }
}
