package dev.tessaline.server.resp.protocol;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that client connections hold for requests and replies. Thread-safe.
 *
 * <p>The more a connection holds, the more of the budget it must leave free (Choudhury and Hahne, "Dynamic queue length
 * thresholds for shared-memory packet switches"). So heavy clients converge on equal shares and never exclude a light one.
 *
 * <p>Connections whose oldest command does not fit wait in arrival order. Small demands meanwhile use a separate bypass pool, so they
 * neither wait nor delay the queue. Every wait ends without a client's help:
 *
 * <ul>
 *   <li>A running operation ends by its deadline.
 *   <li>An incomplete request or unread replies move to the {@link SpillFile} while {@link #isScarce}.
 *   <li>Once the waiters' own arguments are nearly all that is held, the first such waiter may exceed the budget. It runs alone.
 * </ul>
 */
public final class BufferBudget {
    private static final int MIN_UNIT_BYTES = 4 << 10;
    private static final int MAX_UNIT_BYTES = 32 << 10;
    private static final int MAX_SURPLUS_BYTES = 4 * MAX_UNIT_BYTES;
    private static final int HEADROOM_FACTOR = 16;
    private static final int BYPASS_POOL_DIVISOR = 4;

    /** The urgency of a reservation. */
    public enum Priority {
        /** The connection has earlier commands, whose replies will free memory. */
        PIPELINED,
        /** The oldest command of a connection. It joins the wait queue if it does not fit. */
        OLDEST,
        /** An oldest command that has started. It ignores the wait queue. */
        RUNNING
    }

    /** The free units of all connections take at most this part of the budget's size, besides it, unless they have the minimum. */
    private static final int FREE_UNITS_DIVISOR = 2;

    /** The least that an account acquires from a pool at once. */
    private final int unitBytes;

    /** What an account may use without acquiring it. */
    private final int freeBytes;

    private final long maxBytes;
    private final AtomicLong mainPoolBytes = new AtomicLong();
    private final AtomicLong bypassPoolBytes = new AtomicLong();
    /** The part of {@code mainPoolBytes} that the accounts in the wait queue hold. */
    private final AtomicLong waiterBytes = new AtomicLong();

    /** What running operations await. New commands leave that much free. */
    private final AtomicLong claimedBytes = new AtomicLong();

    private final AtomicLong readAheadBytes = new AtomicLong();
    private final AtomicLong queueAdvanceCount = new AtomicLong();
    private final SequencedSet<Account> waiters = new LinkedHashSet<>();
    private final SequencedSet<Account> waitersWithArguments = new LinkedHashSet<>();
    private volatile @Nullable Account firstWaiter;
    private volatile @Nullable Account firstWaiterWithArguments;

    /** The more connections there may be, the less each may hold outside {@code maxBytes}. */
    public BufferBudget(long maxBytes, int maxConnectionCount) {
        this.unitBytes = Math.clamp(maxBytes / maxConnectionCount, MIN_UNIT_BYTES, MAX_UNIT_BYTES);
        this.freeBytes = Math.clamp(maxBytes / FREE_UNITS_DIVISOR / maxConnectionCount, MIN_UNIT_BYTES, MAX_UNIT_BYTES);
        this.maxBytes = maxBytes;
    }

    public boolean isOverHalfFull() {
        return mainPoolBytes.get() > maxBytes / 2;
    }

    public boolean hasWaiter() {
        return firstWaiter != null;
    }

    /** Returns whether slow clients should give up their memory. One pipeline by itself stays below this level. */
    public boolean isScarce() {
        return hasWaiter() || mainPoolBytes.get() > maxBytes / 4 * 3;
    }

    /**
     * Returns whether a connection may read input that it cannot parse yet. However full the budget is, all connections may hold a
     * sixteenth of its size, so that large commands of other clients do not postpone their deadlines. Each may exceed that by one read.
     */
    public boolean hasRoomForReadAhead() {
        return readAheadBytes.get() < Math.max(maxBytes / 16, maxBytes / 4 - mainPoolBytes.get());
    }

    /** Records a change of the unparsed input. It delays no waiter, since it may belong to a later one. */
    public void addReadAheadBytes(long byteCount) {
        readAheadBytes.addAndGet(byteCount);
    }

    /** Returns how often a waiter has got its memory in its turn. */
    public long getQueueAdvanceCount() {
        return queueAdvanceCount.get();
    }

    /** {@code onRoom} runs on any thread when the account, while it waits, should repeat its reservation. */
    public Account openAccount(Runnable onRoom) {
        return new Account(onRoom);
    }

    private synchronized void setWaiting(Account account, boolean waiting) {
        if (waiting) {
            waiters.add(account);
            // A surplus in mainBytes is about to be returned.
            if (account.mainBytes == 0 || account.usedBytes <= freeBytes) {
                account.exceededBudget = false;
            } else if (account.exceededBudget) {
                waitersWithArguments.addFirst(account);
            } else {
                waitersWithArguments.add(account);
            }
        } else {
            waiters.remove(account);
            waitersWithArguments.remove(account);
        }
        firstWaiterWithArguments = waitersWithArguments.isEmpty() ? null : waitersWithArguments.getFirst();
        firstWaiter = waiters.isEmpty() ? null : waiters.getFirst();
    }

    private void notifyFirstWaiter() {
        Account waiter = firstWaiter;
        if (waiter != null && mainPoolBytes.get() + Math.min(waiter.missingBytes, maxBytes) <= maxBytes / 8 * 9) {
            waiter.onRoom.run();
        }
        Account deadlocked = findDeadlockedWaiter();
        if (deadlocked != null) {
            deadlocked.onRoom.run();
        }
    }

    /** Returns the waiter that may exceed the budget, if nothing that runs could free enough for the first one. */
    private @Nullable Account findDeadlockedWaiter() {
        Account waiter = firstWaiterWithArguments;
        if (waiter == null) {
            return null;
        }
        long waitingBytes = waiterBytes.get();
        return waitingBytes > maxBytes / 16 && mainPoolBytes.get() - waitingBytes <= maxBytes / 16 ? waiter : null;
    }

    /** Adds {@code byteCount} to {@code pool} if that holds at most {@code maxHeldBytes}. */
    private static boolean tryAdd(AtomicLong pool, long byteCount, long maxHeldBytes) {
        for (long heldBytes = pool.get(); heldBytes <= maxHeldBytes; heldBytes = pool.get()) {
            if (pool.compareAndSet(heldBytes, heldBytes + byteCount)) {
                return true;
            }
        }
        return false;
    }

    /** The share of one connection. Confined to that connection's loop. */
    public final class Account {
        private final Runnable onRoom;
        private long usedBytes;
        /** What the account has acquired from each pool. With the free unit, that covers {@code usedBytes}. */
        private long mainBytes;

        private long bypassBytes;
        /** Positive while the account is in the wait queue. */
        private volatile long missingBytes;

        /** The part of {@code claimedBytes} that the operations of this account await. */
        private long ownClaimedBytes;

        /** Whether the present command has exceeded the budget. It must finish before another may, or all would in turn. */
        private boolean exceededBudget;

        private boolean closed;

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
            return getDeficitBytes() < 0 || tryAcquire(unitBytes, Priority.PIPELINED);
        }

        public boolean tryReserve(long byteCount, Priority priority) {
            long deficitBytes = getDeficitBytes() + byteCount;
            if (deficitBytes > 0 && !tryAcquire(Math.max(deficitBytes, unitBytes), priority)) {
                if (priority == Priority.OLDEST && !closed) {
                    waiterBytes.addAndGet(isWaiting() ? 0 : mainBytes);
                    missingBytes = deficitBytes;
                    setWaiting(this, true);
                }
                return false;
            }
            usedBytes += byteCount;
            if (isWaiting()) {
                queueAdvanceCount.addAndGet(equals(firstWaiter) ? 1 : 0);
                cancelWait();
            }
            return true;
        }

        /** Changes what a running operation awaits. It has a deadline, so it must get freed memory before new commands do. */
        public void changeClaim(int oldByteCount, int newByteCount) {
            ownClaimedBytes += newByteCount - oldByteCount;
            claimedBytes.addAndGet(newByteCount - oldByteCount);
            if (newByteCount < oldByteCount) {
                notifyFirstWaiter();
            }
        }

        /** Counts memory that is already allocated, even beyond the budget. */
        public void reserve(long byteCount) {
            usedBytes += byteCount;
            long deficitBytes = getDeficitBytes();
            if (deficitBytes > 0 && !closed) {
                // A surplus would let hasRoomForCommand() succeed without a check.
                addMainBytes(deficitBytes);
            }
        }

        /** Retains a small surplus for the next reservations, until {@link #returnSurplus}. */
        public void release(long byteCount) {
            usedBytes -= byteCount;
            if (mainBytes + bypassBytes - usedBytes > MAX_SURPLUS_BYTES) {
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

        /** The main pool comes first, so that a connection that is never idle does not delay the waiters. */
        public void returnSurplus() {
            long surplusBytes = mainBytes + bypassBytes - (closed ? 0 : Math.max(0, usedBytes - freeBytes));
            if (surplusBytes <= 0) {
                return;
            }
            long mainSurplusBytes = Math.min(surplusBytes, mainBytes);
            if (surplusBytes > mainSurplusBytes) {
                bypassBytes -= surplusBytes - mainSurplusBytes;
                bypassPoolBytes.addAndGet(mainSurplusBytes - surplusBytes);
            }
            if (mainSurplusBytes > 0) {
                addMainBytes(-mainSurplusBytes);
                exceededBudget &= mainBytes > 0;
                notifyFirstWaiter();
            }
        }

        public void cancelWait() {
            if (isWaiting()) {
                missingBytes = 0;
                waiterBytes.addAndGet(-mainBytes);
                setWaiting(this, false);
                notifyFirstWaiter();
            }
        }

        public void close() {
            closed = true;
            cancelWait();
            returnSurplus();
        }

        private long getDeficitBytes() {
            return usedBytes - freeBytes - mainBytes - bypassBytes;
        }

        private void addMainBytes(long byteCount) {
            mainPoolBytes.addAndGet(byteCount);
            recordMainBytes(byteCount);
        }

        /** {@code mainPoolBytes} already includes {@code byteCount}. */
        private void recordMainBytes(long byteCount) {
            mainBytes += byteCount;
            if (isWaiting()) {
                waiterBytes.addAndGet(byteCount);
            }
        }

        private boolean tryAcquire(long byteCount, Priority priority) {
            if (closed) {
                return false;
            }
            if (priority == Priority.OLDEST && equals(findDeadlockedWaiter())) {
                addMainBytes(byteCount);
                exceededBudget = true;
                queueAdvanceCount.incrementAndGet();
                return true;
            }
            long ownBytes = mainBytes + bypassBytes + byteCount;
            Account waiter = firstWaiter;
            if (priority != Priority.RUNNING && waiter != null && !equals(waiter)) {
                return tryBypassQueue(byteCount, ownBytes);
            }
            long maxOtherBytes = priority == Priority.PIPELINED
                    ? maxBytes - ownBytes - Math.min(HEADROOM_FACTOR * ownBytes, 3 * maxBytes / 8)
                    : Math.max(maxBytes / 8, maxBytes - ownBytes - Math.min(ownBytes, maxBytes / 8));
            if (priority == Priority.RUNNING && ownClaimedBytes > 0) {
                // The commands that fill the main pool may be waiting for the key of this operation.
                long unusedBypassBytes = maxBytes / BYPASS_POOL_DIVISOR - bypassPoolBytes.get();
                maxOtherBytes = Math.max(maxOtherBytes, maxBytes + unusedBypassBytes - ownBytes);
            }
            long otherClaimedBytes = priority == Priority.RUNNING ? 0 : claimedBytes.get() - ownClaimedBytes;
            if (tryAdd(mainPoolBytes, byteCount, maxOtherBytes + mainBytes - otherClaimedBytes)) {
                recordMainBytes(byteCount);
                return true;
            }
            return otherClaimedBytes > 0 && tryBypassQueue(byteCount, ownBytes);
        }

        /** The pool shrinks by what a padded or deadlocked command holds beyond the budget. */
        private boolean tryBypassQueue(long byteCount, long ownBytes) {
            long poolBytes = maxBytes / BYPASS_POOL_DIVISOR - Math.max(0, mainPoolBytes.get() - maxBytes);
            boolean acquired = tryAdd(bypassPoolBytes, byteCount, poolBytes - HEADROOM_FACTOR * ownBytes);
            if (acquired) {
                bypassBytes += byteCount;
            }
            return acquired;
        }
    }
}
