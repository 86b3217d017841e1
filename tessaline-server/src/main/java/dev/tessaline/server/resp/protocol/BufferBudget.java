package dev.tessaline.server.resp.protocol;

import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that client connections hold for requests and replies. Thread-safe.
 *
 * <p>The more a connection holds, the more of the budget it must leave free (Choudhury and Hahne, "Dynamic queue length
 * thresholds for shared-memory packet switches"). So heavy clients converge on equal shares and never exclude a light one.
 * Connections whose oldest command does not fit wait in arrival order, and only much smaller demands overtake them. Once the
 * first waiter lacks only what those hold, they wait too, unless they are small. The waiters'
 * arguments could keep each of them from ever fitting. So once the waiters hold nearly all that is drawn, the first one with large
 * arguments may exceed the budget: it then runs alone, and frees them.
 *
 * <p>What slow readers hold does not count against the other connections, up to the size of the budget. With the padding of its
 * arrays, one command can take twice the budget, and then leaves slow readers no part. So all connections together hold at most about
 * twice the budget.
 *
 * <p>Clients that send a whole pipeline before they read are slow readers that free nothing until it has run, so they could deadlock.
 * Slow readers whose next command does not fit therefore queue. The first may grow to half of the budget under the limit of a fast
 * reader, and all other pipelines leave that much of the slow readers' part free. It may grow further while all of them fit that part.
 */
public final class BufferBudget {
    private static final int MIN_UNIT_BYTES = 4 << 10;
    private static final int MAX_UNIT_BYTES = 32 << 10;
    private static final int MAX_SURPLUS_BYTES = 4 * MAX_UNIT_BYTES;
    private static final int PIPELINED_HEADROOM_FACTOR = 16;

    /** The urgency of a reservation. */
    public enum Priority {
        /** The connection has earlier commands, whose replies will free memory. */
        PIPELINED,
        /** The oldest command of a connection. It joins the wait queue if it does not fit. */
        OLDEST,
        /** An oldest command that holds memory and cannot start again. It bypasses the wait queue. */
        RUNNING
    }

    /** The least that an account draws from the shared counter at once. Its first unit is free. */
    private final int unitBytes;

    private final long maxBytes;
    private final AtomicLong totalDrawnBytes = new AtomicLong();
    /** The part of {@code totalDrawnBytes} that the accounts in the wait queue hold. */
    private final AtomicLong waitingDrawnBytes = new AtomicLong();

    /** The part of {@code totalDrawnBytes} that the accounts of slow readers hold. */
    private final AtomicLong slowReaderBytes = new AtomicLong();

    /** The part of {@code totalDrawnBytes} that is held by accounts that have overtaken a waiter, and neither wait nor read slowly. */
    private final AtomicLong overtakerBytes = new AtomicLong();

    private final AtomicLong readAheadBytes = new AtomicLong();
    private final AtomicLong queueAdvanceCount = new AtomicLong();
    private final SequencedSet<Account> waiters = new LinkedHashSet<>();
    private final SequencedSet<Account> waitersWithArguments = new LinkedHashSet<>();
    private volatile @Nullable Account firstWaiter;
    private volatile @Nullable Account firstWaiterWithArguments;

    /** The slow readers that have found no room for a pipelined command, in that order. */
    private final SequencedSet<Account> blockedReaders = new LinkedHashSet<>();

    private volatile @Nullable Account firstBlockedReader;
    /** How often the first blocked reader has left its queue by reading. */
    private final AtomicLong unblockedReaderCount = new AtomicLong();

    /** The more connections there may be, the less each may hold without drawing on {@code maxBytes}. */
    public BufferBudget(long maxBytes, int maxConnectionCount) {
        this.unitBytes = Math.clamp(maxBytes / maxConnectionCount, MIN_UNIT_BYTES, MAX_UNIT_BYTES);
        this.maxBytes = maxBytes;
    }

    public boolean isOverHalfFull() {
        return totalDrawnBytes.get() > maxBytes / 2;
    }

    public boolean hasWaiter() {
        return firstWaiter != null;
    }

    public boolean isOverQuarterFull() {
        return totalDrawnBytes.get() > maxBytes / 4;
    }

    /**
     * Returns whether a connection may read input that it cannot parse yet. However full the budget is, all connections
     * share a sixteenth of it for such input, so that large commands of other clients do not postpone its deadlines. Each may exceed
     * that by one read.
     */
    public boolean hasRoomForReadAhead() {
        return !isOverQuarterFull() || readAheadBytes.get() < maxBytes / 16;
    }

    /** Records a change of the unparsed input of all connections, which their accounts reserve too. */
    public void addReadAheadBytes(long byteCount) {
        readAheadBytes.addAndGet(byteCount);
    }

    /** Returns how often the first waiter has got its memory, or has come closer to it. */
    public long getQueueAdvanceCount() {
        return queueAdvanceCount.get();
    }

    /** {@code onRoom} runs on any thread when the account, while it waits, should repeat its reservation. */
    public Account openAccount(Runnable onRoom) {
        return new Account(onRoom);
    }

    /** Opens an account that never waits. */
    public Account openAccount() {
        return openAccount(() -> {});
    }

    private synchronized void setWaiting(Account account, boolean waiting) {
        if (waiting) {
            waiters.add(account);
            if (account.drawnBytes > MAX_UNIT_BYTES) {
                waitersWithArguments.add(account);
            }
        } else {
            waiters.remove(account);
            waitersWithArguments.remove(account);
        }
        firstWaiterWithArguments = waitersWithArguments.isEmpty() ? null : waitersWithArguments.getFirst();
        firstWaiter = waiters.isEmpty() ? null : waiters.getFirst();
    }

    /** Returns the account that has become the first blocked reader by this change, if any. */
    private synchronized @Nullable Account updateBlockedReaders(Account account, boolean blocked) {
        if (blocked) {
            blockedReaders.add(account);
        } else {
            blockedReaders.remove(account);
        }
        Account previous = firstBlockedReader;
        Account first = blockedReaders.isEmpty() ? null : blockedReaders.getFirst();
        firstBlockedReader = first;
        return Objects.equals(first, previous) ? null : first;
    }

    private long getExemptBytes() {
        return Math.min(slowReaderBytes.get(), maxBytes);
    }

    private void notifyFirstWaiter() {
        Account waiter = firstWaiter;
        if (waiter != null
                && totalDrawnBytes.get() - getExemptBytes() + Math.min(waiter.missingBytes, maxBytes)
                        <= maxBytes + maxBytes / 8) {
            waiter.onRoom.run();
        }
        Account deadlocked = findDeadlockedWaiter();
        if (deadlocked != null) {
            deadlocked.onRoom.run();
        }
    }

    /**
     * Returns the waiter that may exceed the budget, if nothing that runs could free enough for it. It does not wait for slow readers
     * unless the total would exceed twice {@code maxBytes}.
     */
    private @Nullable Account findDeadlockedWaiter() {
        Account waiter = firstWaiterWithArguments;
        if (waiter == null) {
            return null;
        }
        long totalBytes = totalDrawnBytes.get();
        long exemptBytes = totalBytes + waiter.missingBytes <= 2 * maxBytes ? getExemptBytes() : 0;
        return totalBytes - waitingDrawnBytes.get() - exemptBytes <= maxBytes / 8 ? waiter : null;
    }

    /** The share of one connection. Confined to that connection's loop. */
    public final class Account {
        private final Runnable onRoom;
        private long usedBytes;
        private long drawnBytes;
        /** Positive while the account is in the wait queue. */
        private volatile long missingBytes;

        /** While the account is in the wait queue, the most that the others may hold for it to leave. */
        private volatile long awaitedOtherBytes;

        /** Whether {@code overtakerBytes} includes this account. That ends when it holds nothing. */
        private boolean overtaker;

        private boolean closed;
        private boolean slowReader;
        private boolean blockedReader;
        /** A copy of {@code drawnBytes} for other loops, while the account is a blocked reader. */
        private volatile long blockedDrawnBytes;

        private long observedUnblockedCount;

        private Account(Runnable onRoom) {
            this.onRoom = onRoom;
        }

        public long getUsedBytes() {
            return usedBytes;
        }

        /** Returns the size of the largest command or reply without padding. Reserving it needs all others to be nearly empty. */
        public long getMaxBytes() {
            return maxBytes;
        }

        public boolean isWaiting() {
            return missingBytes > 0;
        }

        /** Returns whether the connection may pipeline another small command. */
        public boolean hasRoomForCommand() {
            if (usedBytes < unitBytes + drawnBytes || tryDraw(unitBytes, Priority.PIPELINED)) {
                return true;
            }
            setBlockedReader(slowReader && !closed);
            return false;
        }

        /** Returns whether this account is a blocked reader, and their queue has advanced since the last call. */
        public boolean pollBlockedReaderProgress() {
            long previousCount = observedUnblockedCount;
            observedUnblockedCount = unblockedReaderCount.get();
            return blockedReader && observedUnblockedCount != previousCount;
        }

        boolean isSlowReader() {
            return slowReader;
        }

        public boolean isOvertaker() {
            return overtaker;
        }

        /** Records that the client sends its command so slowly that stopping other overtakers would not admit the first waiter. */
        public void recordSlowUpload() {
            setOvertaker(false);
        }

        public boolean tryReserve(long byteCount, Priority priority) {
            long deficitBytes = usedBytes + byteCount - unitBytes - drawnBytes;
            if (deficitBytes > 0 && !tryDraw(Math.max(deficitBytes, unitBytes), priority)) {
                if (priority == Priority.OLDEST && !closed) {
                    waitingDrawnBytes.addAndGet(isWaiting() ? 0 : drawnBytes);
                    setOvertaker(false);
                    awaitedOtherBytes = getMaxOtherBytes(drawnBytes + Math.max(deficitBytes, unitBytes), priority);
                    missingBytes = deficitBytes;
                    setWaiting(this, true);
                }
                setBlockedReader(slowReader && !closed);
                return false;
            }
            usedBytes += byteCount;
            if (isWaiting()) {
                queueAdvanceCount.addAndGet(equals(firstWaiter) ? 1 : 0);
                cancelWait();
            }
            return true;
        }

        /** Counts memory that is already allocated, even beyond the budget. */
        public void reserve(long byteCount) {
            usedBytes += byteCount;
            long deficitBytes = usedBytes - unitBytes - drawnBytes;
            if (deficitBytes > 0 && !closed) {
                // A surplus would let hasRoomForCommand() succeed without a check.
                addDrawnBytes(deficitBytes);
            }
        }

        /** Retains a small surplus for the next reservations, until {@link #returnSurplus}. */
        public void release(long byteCount) {
            usedBytes -= byteCount;
            if (drawnBytes - usedBytes > MAX_SURPLUS_BYTES) {
                returnSurplus();
            }
        }

        /** Changes a reservation, even beyond the budget. */
        public void resize(long oldByteCount, long newByteCount) {
            if (newByteCount > oldByteCount) {
                reserve(newByteCount - oldByteCount);
            } else {
                release(oldByteCount - newByteCount);
            }
        }

        /** Releases memory that passes to another owner in this connection, who reserves it before {@link #returnSurplus}. */
        void releaseLazily(long byteCount) {
            usedBytes -= byteCount;
        }

        public void returnSurplus() {
            long surplusBytes = closed ? drawnBytes : drawnBytes - Math.max(0, usedBytes - unitBytes);
            if (surplusBytes > 0) {
                addDrawnBytes(-surplusBytes);
                notifyFirstWaiter();
            }
        }

        /** Records that the client has transferred a part of a command or reply. If this account holds much, that is progress for the waiters. */
        public void recordTransfer() {
            if (firstWaiter != null && drawnBytes >= maxBytes / PIPELINED_HEADROOM_FACTOR) {
                queueAdvanceCount.incrementAndGet();
            }
        }

        /** Makes the connection repeat its reservation. Only waiters are notified of a release, and a pipelined command is none. */
        void notifyOwner() {
            onRoom.run();
        }

        /** Records whether the client reads its replies so slowly that others should not wait for their memory. */
        void setSlowReader(boolean newValue) {
            if (newValue != slowReader) {
                slowReader = newValue;
                setOvertaker(false);
                slowReaderBytes.addAndGet(newValue ? drawnBytes : -drawnBytes);
                unblockedReaderCount.addAndGet(equals(firstBlockedReader) ? 1 : 0);
                setBlockedReader(false);
                notifyFirstWaiter();
            }
        }

        public void cancelWait() {
            if (isWaiting()) {
                missingBytes = 0;
                waitingDrawnBytes.addAndGet(-drawnBytes);
                setWaiting(this, false);
                notifyFirstWaiter();
            }
        }

        public void close() {
            closed = true;
            cancelWait();
            returnSurplus();
            setBlockedReader(false);
        }

        private void addDrawnBytes(long byteCount) {
            totalDrawnBytes.addAndGet(byteCount);
            recordDrawnBytes(byteCount);
        }

        /** {@code totalDrawnBytes} already includes {@code byteCount}. */
        private void recordDrawnBytes(long byteCount) {
            drawnBytes += byteCount;
            if (slowReader) {
                slowReaderBytes.addAndGet(byteCount);
            }
            if (blockedReader) {
                blockedDrawnBytes = drawnBytes;
            }
            if (isWaiting()) {
                waitingDrawnBytes.addAndGet(byteCount);
            }
            if (overtaker) {
                overtakerBytes.addAndGet(byteCount);
                overtaker = drawnBytes > 0;
            }
        }

        private void setOvertaker(boolean newValue) {
            if (newValue != overtaker) {
                overtaker = newValue;
                overtakerBytes.addAndGet(newValue ? drawnBytes : -drawnBytes);
            }
        }

        private void setBlockedReader(boolean newValue) {
            if (newValue != blockedReader) {
                blockedReader = newValue;
                blockedDrawnBytes = drawnBytes;
                Account newFirst = updateBlockedReaders(this, newValue);
                if (newFirst != null) {
                    newFirst.onRoom.run();
                }
            }
        }

        private boolean tryDraw(long byteCount, Priority priority) {
            if (priority == Priority.OLDEST && equals(findDeadlockedWaiter())) {
                addDrawnBytes(byteCount);
                queueAdvanceCount.incrementAndGet();
                return true;
            }
            long ownBytes = drawnBytes + byteCount;
            if (closed || (priority != Priority.RUNNING && mustYieldToWaiter(ownBytes))) {
                return false;
            }
            long maxOtherBytes = getMaxOtherBytes(ownBytes, priority);
            for (long total = totalDrawnBytes.get();
                    total - drawnBytes <= maxOtherBytes;
                    total = totalDrawnBytes.get()) {
                if (totalDrawnBytes.compareAndSet(total, total + byteCount)) {
                    recordDrawnBytes(byteCount);
                    if (priority != Priority.RUNNING && !slowReader && hasWaiter() && !equals(firstWaiter)) {
                        setOvertaker(true);
                    }
                    return true;
                }
            }
            return false;
        }

        /** Returns the most that the other accounts may hold for this one to grow to {@code ownBytes}. */
        private long getMaxOtherBytes(long ownBytes, Priority priority) {
            long maxOtherBytes = priority == Priority.PIPELINED
                    ? maxBytes - ownBytes - Math.min(PIPELINED_HEADROOM_FACTOR * ownBytes, 3 * maxBytes / 8)
                    : Math.max(maxBytes / 8, maxBytes - ownBytes - Math.min(ownBytes, maxBytes / 8));
            return maxOtherBytes + Math.clamp(2 * maxBytes - ownBytes, 0, getUsableExemptBytes(ownBytes, priority));
        }

        /** Returns the part of the slow readers' memory that does not count against this account. */
        private long getUsableExemptBytes(long ownBytes, Priority priority) {
            Account first = priority == Priority.PIPELINED ? firstBlockedReader : null;
            if (slowReader) {
                long newSlowReaderBytes = slowReaderBytes.get() - drawnBytes + ownBytes;
                boolean mayGrow = equals(first) && (ownBytes <= maxBytes / 2 || newSlowReaderBytes <= maxBytes);
                return mayGrow ? Math.min(newSlowReaderBytes, maxBytes) : 0;
            }
            return first == null
                    ? getExemptBytes()
                    : Math.min(getExemptBytes(), maxBytes / 2 + first.blockedDrawnBytes);
        }

        private boolean mustYieldToWaiter(long ownBytes) {
            Account waiter = firstWaiter;
            if (waiter == null || equals(waiter)) {
                return false;
            }
            long earlierBytes = totalDrawnBytes.get() - overtakerBytes.get() - waitingDrawnBytes.get();
            return ownBytes > waiter.missingBytes / 2
                    || (ownBytes > MAX_UNIT_BYTES && earlierBytes <= waiter.awaitedOtherBytes);
        }
    }
}
