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
 * reads share its room for values, and those that need more get it one at a time. Confined to one data loop.
 */
final class UndecidedKeyReader {
    private static final int MAX_CONCURRENT_READS = 32;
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
    /** The reads that need more than their share. Only the first one holds or awaits a reservation. */
    private final Queue<Read> largeReads = new ArrayDeque<>();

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

    private boolean isLate() {
        return timeNanos.getAsLong() - lastStartNanos >= 0;
    }

    private final class Read implements ClientCall<@Nullable VersionedValue> {
        private final Key key;
        private int maxReadBytes = Math.ceilDiv(scanCall.getMaxReadBytes(), MAX_CONCURRENT_READS);
        private Runnable reservation = () -> {};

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
            maxReadBytes = valueBytes;
            reservation = () -> {
                if (isLate() && key.getToken() > firstToken) {
                    // Large values are read one at a time, so this one is left to the next page.
                    loop.execute(() -> completion.onComplete(new RequestException(RequestException.Kind.OVERLOADED)));
                } else {
                    scanCall.reserveReadBytes(valueBytes, completion);
                }
            };
            if (!largeReads.contains(this)) {
                largeReads.add(this);
            }
            if (equals(largeReads.element())) {
                reservation.run();
            }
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

        private void finishRead() {
            if (largeReads.remove(this) && !largeReads.isEmpty()) {
                largeReads.element().reservation.run();
            }
            pendingReadCount--;
            startReads();
        }
    }
}
