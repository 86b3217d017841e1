package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.Report;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A map behind the interface of the coordinator. Results arrive out of order. A key that is the name of a {@link
 * RequestException.Kind} fails with it, and the results for the key {@code blocked} wait for {@link #releaseBlocked}.
 */
final class MemoryService implements KeyValueService {
    final AtomicInteger requestCount = new AtomicInteger();
    final AtomicInteger delayedRequestCount = new AtomicInteger();
    final CountDownLatch blockedRequestArrived = new CountDownLatch(1);
    private final EventLoop loop;
    private final NavigableMap<Key, VersionedValue> values = new TreeMap<>();
    private final List<Runnable> pendingResults = new ArrayList<>();
    private final List<Runnable> blockedResults = new ArrayList<>();

    MemoryService(EventLoop loop) {
        this.loop = loop;
    }

    void releaseBlocked() {
        loop.execute(() -> runInReverse(blockedResults));
    }

    @Override
    public KeyValueService withElapsedTime(long elapsedNanos) {
        delayedRequestCount.incrementAndGet();
        return this;
    }

    @Override
    public void get(Key key, Callback<VersionedValue> callback) {
        runRequest(key, callback, () -> values.get(key));
    }

    @Override
    public void set(Key key, byte[] value, long expiresAtMillis, Callback<WriteResult> callback) {
        storeValue(key, new VersionedValue(new Version(1, 1), value, expiresAtMillis), callback);
    }

    @Override
    public void delete(Key key, Callback<WriteResult> callback) {
        runRequest(key, callback, () -> new WriteResult(new Version(1, 1), values.remove(key) != null));
    }

    @Override
    public void setNewer(Key key, Report report, Callback<WriteResult> callback) {
        storeValue(key, report.toRecord(), callback);
    }

    @Override
    public void restoreReport(Key key, Report report, Callback<Boolean> callback) {
        runRequest(key, callback, () -> values.putIfAbsent(key, report.toRecord()) == null);
    }

    @Override
    public void scan(long firstToken, int recordCount, Callback<ScanPage> callback) {
        List<Key> keys = values.tailMap(new Key(firstToken, new byte[0])).keySet().stream()
                .limit(recordCount)
                .toList();
        callback.onSuccess(new ScanPage(
                keys,
                keys.size() < recordCount ? Long.MAX_VALUE : keys.getLast().getToken()));
    }

    private void storeValue(Key key, VersionedValue value, Callback<WriteResult> callback) {
        runRequest(key, callback, () -> new WriteResult(value.version(), values.put(key, value) != null));
    }

    private <T> void runRequest(Key key, Callback<T> callback, Supplier<T> operation) {
        requestCount.incrementAndGet();
        for (RequestException.Kind kind : RequestException.Kind.values()) {
            if (key.toString().equals(kind.name())) {
                callback.onFailure(new RequestException(kind));
                return;
            }
        }
        T result = operation.get();
        if (key.toString().equals("blocked")) {
            blockedResults.add(() -> callback.onSuccess(result));
            blockedRequestArrived.countDown();
        } else {
            pendingResults.add(() -> callback.onSuccess(result));
            loop.execute(() -> runInReverse(pendingResults));
        }
    }

    private static void runInReverse(List<Runnable> results) {
        while (!results.isEmpty()) {
            results.removeLast().run();
        }
    }
}
