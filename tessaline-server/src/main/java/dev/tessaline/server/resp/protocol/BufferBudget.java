package dev.tessaline.server.resp.protocol;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that client connections hold for requests and replies. Thread-safe. */
public final class BufferBudget {
    /** How often a connection that waits for memory checks again. */
    public static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private static final int MIN_UNIT_BYTES = 4 << 10;
    private static final int MAX_UNIT_BYTES = 32 << 10;

    /** Accounts draw whole units, rounded down. So a connection with one small request is never delayed or refused. */
    private final int unitBytes;

    private final long maxUnitCount;
    private final AtomicLong usedUnitCount = new AtomicLong();

    /** The more connections there may be, the less each may hold without drawing on {@code maxBytes}. */
    public BufferBudget(long maxBytes, int maxConnectionCount) {
        this.unitBytes = Math.clamp(maxBytes / maxConnectionCount, MIN_UNIT_BYTES, MAX_UNIT_BYTES);
        this.maxUnitCount = maxBytes / unitBytes;
    }

    public boolean isOverHalfFull() {
        return usedUnitCount.get() > maxUnitCount / 2;
    }

    public boolean isOverQuarterFull() {
        return usedUnitCount.get() > maxUnitCount / 4;
    }

    public Account openAccount() {
        return new Account();
    }

    /** The share of one connection. Confined to that connection's loop. */
    public final class Account {
        private long usedBytes;
        private boolean closed;

        public long getUsedBytes() {
            return usedBytes;
        }

        /** Returns the most that this account can reserve, which needs all others to be empty. */
        public long getMaxBytes() {
            return maxUnitCount * unitBytes;
        }

        /** Returns whether an argument of {@code byteCount} should wait. Large ones leave half of the budget to replies. */
        boolean shouldDefer(long byteCount) {
            return (byteCount >= MAX_UNIT_BYTES && isOverHalfFull()) || !canReserve(byteCount);
        }

        /** Returns whether the connection may pipeline another command. A quarter of the budget is left to those in progress. */
        public boolean hasRoomForCommand() {
            return usedBytes < unitBytes || usedUnitCount.get() <= maxUnitCount - maxUnitCount / 4;
        }

        /** Returns whether half of the budget would still be free after reserving {@code byteCount}. */
        public boolean leavesHalfFree(long byteCount) {
            return usedUnitCount.get() + byteCount / unitBytes < maxUnitCount / 2;
        }

        boolean canReserve(long byteCount) {
            long unitCount = (usedBytes + byteCount) / unitBytes;
            return unitCount == 0 || usedUnitCount.get() + unitCount - usedBytes / unitBytes <= maxUnitCount;
        }

        public boolean tryReserve(long byteCount) {
            boolean available = !closed && canReserve(byteCount);
            if (available) {
                reserve(byteCount);
            }
            return available;
        }

        /** Counts memory that is already allocated, even beyond the budget. */
        public void reserve(long byteCount) {
            if (closed) {
                return;
            }
            long unitChange = (usedBytes + byteCount) / unitBytes - usedBytes / unitBytes;
            usedBytes += byteCount;
            if (unitChange != 0) {
                usedUnitCount.addAndGet(unitChange);
            }
        }

        public void release(long byteCount) {
            reserve(-byteCount);
        }

        public void close() {
            release(usedBytes);
            closed = true;
        }
    }
}
