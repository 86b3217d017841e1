package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of a scan page that their headers do not decide, in key order and within the limits of the scan's call. The
 * reads share its room for values, which grows for as many as fit in {@link #MAX_SHARED_BYTES}, or for a single larger one. Confined to one data loop.
 */
final class UndecidedKeyReader {
    private static final int MAX_CONCURRENT_READS = 256;
    private static final int MAX_SHARED_BYTES = 1 << 20;

    /** No further token is started after this part of the remaining time, so a slow page ends early instead of timing out. */
    private static final int START_TIME_DIVISOR = 4;

    private final KeyValueService service;
    private final ClientCall<?> scanCall;
    private final LongSupplier timeNanos;
    private final EventLoop loop;
    private final Callback<ScanPage> callback;
    private final long lastStartNanos;
    private final Queue<Key> unreadKeys = new PriorityQueue<>();
    private final List<Key> presentKeys = new ArrayList<>();
    private final Set<Key> hashKeys = new HashSet<>();
    /** The reads that need more than their share, and do not have it yet. */
    private final Queue<Read> waitingReads = new ArrayDeque<>();

    private final int shareBytes;
    private long grantedBytes;
    private boolean reserving;
    private long firstToken;
    private long lastScannedToken;
    private long lastStartedToken;
    private int pendingReadCount;
    private boolean finished;

    /** {@code callback} gets the keys that have a value, and the token up to which all keys were read. */
    UndecidedKeyReader(
            KeyValueService service,
            ClientCall<?> scanCall,
            LongSupplier timeNanos,
            EventLoop loop,
            Callback<ScanPage> callback) {
        this.loop = loop;
        this.service = service;
        this.scanCall = scanCall;
        this.timeNanos = timeNanos;
        this.callback = callback;
        shareBytes = Math.ceilDiv(scanCall.getMaxReadBytes(), MAX_CONCURRENT_READS);
        long nowNanos = timeNanos.getAsLong();
        this.lastStartNanos = nowNanos + (scanCall.getDeadlineNanos() - nowNanos) / START_TIME_DIVISOR;
    }

    void start(List<Key> keys, long lastToken) {
        lastScannedToken = lastToken;
        unreadKeys.addAll(keys);
        // The first token is read however late it is, so that the cursor advances.
        lastStartedToken = keys.isEmpty() ? lastToken : unreadKeys.element().getToken();
        firstToken = lastStartedToken;
        startReads();
    }

    private void startReads() {
        while (!finished && pendingReadCount < MAX_CONCURRENT_READS && hasKeyToStart()) {
            Key key = unreadKeys.remove();
            lastStartedToken = key.getToken();
            pendingReadCount++;
            service.get(key, new Read(key));
        }
        if (!finished && pendingReadCount == 0) {
            finished = true;
            callback.onSuccess(new ScanPage(
                    presentKeys,
                    hashKeys,
                    unreadKeys.isEmpty() ? lastScannedToken : Math.min(lastScannedToken, lastStartedToken)));
        }
    }

    private boolean hasKeyToStart() {
        return !unreadKeys.isEmpty() && (unreadKeys.element().getToken() == lastStartedToken || !isLate());
    }

    /** Lets the waiting reads continue in order, as far as the room of the call allows. */
    private void grantRoom() {
        while (!reserving && !waitingReads.isEmpty()) {
            Read read = waitingReads.element();
            long neededBytes = grantedBytes + read.maxReadBytes;
            if (isLate() && read.key.getToken() > firstToken) {
                // Large values take turns, so this one is left to the next page.
                waitingReads.remove().resume(new RequestException(RequestException.Kind.OVERLOADED));
            } else if (neededBytes <= scanCall.getMaxReadBytes()) {
                read.heldBytes = read.maxReadBytes;
                grantedBytes = neededBytes;
                waitingReads.remove().resume(null);
            } else if (grantedBytes == 0) {
                growRoom(read.maxReadBytes);
            } else if (neededBytes <= MAX_SHARED_BYTES) {
                growRoom((int) Math.min(2 * neededBytes, MAX_SHARED_BYTES));
            } else {
                return;
            }
        }
    }

    private void growRoom(int roomBytes) {
        reserving = true;
        scanCall.reserveReadBytes(roomBytes, failure -> {
            reserving = false;
            if (failure != null && !waitingReads.isEmpty()) {
                waitingReads.remove().resume(failure);
            }
            grantRoom();
        });
    }

    private boolean isLate() {
        return timeNanos.getAsLong() - lastStartNanos >= 0;
    }

    private final class Read implements ClientCall<@Nullable VersionedValue> {
        private final Key key;
        private int maxReadBytes = shareBytes;
        private int heldBytes;
        private Completion onGranted = _ -> {};

        Read(Key key) {
            this.key = key;
        }

        @Override
        public long getDeadlineNanos() {
            return scanCall.getDeadlineNanos();
        }

        @Override
        public int getMaxReadBytes() {
            return maxReadBytes;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {
            releaseRoom();
            maxReadBytes = valueBytes;
            onGranted = completion;
            waitingReads.add(this);
            grantRoom();
        }

        @Override
        public void onSuccess(@Nullable VersionedValue value) {
            if (value != null) {
                presentKeys.add(key);
                if (value.isHash()) {
                    hashKeys.add(key);
                }
            }
            finishRead();
        }

        @Override
        public void onFailure(Exception cause) {
            if (key.getToken() > firstToken) {
                // The next page starts at this key, and reports the failure if that lasts.
                lastScannedToken = Math.min(lastScannedToken, key.getToken() - 1);
                unreadKeys.removeIf(unread -> unread.getToken() > lastScannedToken);
            } else if (!finished) {
                finished = true;
                callback.onFailure(cause);
            }
            finishRead();
        }

        private void resume(@Nullable Exception failure) {
            Completion completion = onGranted;
            loop.execute(() -> completion.onComplete(failure));
        }

        private void releaseRoom() {
            grantedBytes -= heldBytes;
            heldBytes = 0;
        }

        private void finishRead() {
            releaseRoom();
            waitingReads.remove(this);
            grantRoom();
            pendingReadCount--;
            startReads();
        }
    }
}
