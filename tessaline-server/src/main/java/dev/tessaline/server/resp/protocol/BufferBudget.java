package dev.tessaline.server.resp.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that client connections hold for requests and replies. Thread-safe. */
public final class BufferBudget {
    /** Accounts draw whole units, rounded down. So small requests touch no shared state and are never refused. */
    private static final int UNIT_BYTES = 32 << 10;

    private final long maxUnitCount;
    private final AtomicLong usedUnitCount = new AtomicLong();

    public BufferBudget(long maxBytes) {
        this.maxUnitCount = maxBytes / UNIT_BYTES;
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
        long getMaxBytes() {
            return maxUnitCount * UNIT_BYTES;
        }

        /** Returns whether {@code byteCount} should wait, so that half of the budget stays available for replies. */
        boolean shouldDefer(long byteCount) {
            return byteCount >= UNIT_BYTES && isOverHalfFull();
        }

        public boolean canReserve(long byteCount) {
            long unitCount = (usedBytes + byteCount) / UNIT_BYTES;
            return unitCount == 0 || usedUnitCount.get() + unitCount - usedBytes / UNIT_BYTES <= maxUnitCount;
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
            long unitChange = (usedBytes + byteCount) / UNIT_BYTES - usedBytes / UNIT_BYTES;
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
