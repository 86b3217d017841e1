package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A map behind the interface of the coordinator. Results arrive out of order. A key that starts with the name of a {@link
 * RequestException.Kind} fails with it, and the results for keys that start with {@code blocked} wait for {@link #releaseBlocked}.
 * A write of a key that starts with {@code retried} needs the present value after it has possibly been applied.
 */
final class MemoryService implements KeyValueService {
    final AtomicInteger requestCount = new AtomicInteger();
    final AtomicInteger changeCount = new AtomicInteger();
    final Map<String, Long> deadlinesByKey = new ConcurrentHashMap<>();
    final CountDownLatch blockedRequestArrived = new CountDownLatch(1);
    /** If set, it replaces the blocked results. */
    volatile RequestException.Kind blockedFailure;

    /** If false, every read behaves like one that shares the query of another. */
    volatile boolean enforcesReadLimit;

    /** Every request so far. Like pooled objects of a coordinator, it keeps alive whatever a finished request refers to. */
    private final Set<KeyRequest> submittedRequests = new HashSet<>();

    volatile boolean retainsRequests = true;

    /** If set, no replica has formed a quorum since this time. */
    volatile Long outageStartNanos;

    /** If set, an outage fails only the requests of keys that start with {@code written}, as if only stores failed. */
    volatile boolean failsOnlyStores;

    /** If set, every key has a backlog. */
    volatile boolean backlogged;

    volatile FeatureLevel featureLevel = FeatureLevel.LATEST;

    private volatile Clock outageClock;

    private final EventLoop loop;
    private final NavigableMap<Key, VersionedValue> values = new TreeMap<>();
    /** The requests that follow a write of their key that waits for memory. */
    private final Map<Key, List<KeyRequest>> successorsByKey = new HashMap<>();

    private final List<Runnable> pendingResults = new ArrayList<>();
    private final List<KeyRequest> queryingWrites = new ArrayList<>();
    private final List<Runnable> blockedResults = new ArrayList<>();

    MemoryService(EventLoop loop) {
        this.loop = loop;
    }

    /** Blocks until {@code expectedCount} requests have arrived in all. */
    void awaitRequests(int expectedCount) throws InterruptedException {
        for (int attempt = 0; requestCount.get() < expectedCount; attempt++) {
            assertThat(attempt).as("attempts to see %d requests", expectedCount).isLessThan(30_000);
            Thread.sleep(1);
        }
    }

    void releaseBlocked() {
        loop.execute(() -> runInReverse(blockedResults));
    }

    /** Returns the number of requests so far, none of which is blocked any longer. */
    int releaseBlockedAndGetRequestCount() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            runInReverse(blockedResults);
                            return requestCount.get();
                        },
                        loop)
                .join();
    }

    /** Begins an outage at the present time of {@code clock}, in which each request fails at its deadline. */
    void loseQuorum(Clock clock) {
        outageStartNanos = clock.getTimeNanos();
        outageClock = clock;
    }

    private void failAtDeadline(long deadlineNanos, Callback<?> call) {
        loop.schedule(Duration.ofMillis(1), () -> {
            if (outageClock.getTimeNanos() - deadlineNanos >= 0) {
                call.onFailure(new RequestException(RequestException.Kind.NOQUORUM));
            } else {
                failAtDeadline(deadlineNanos, call);
            }
        });
    }

    /** Ends the queries of the writes whose keys start with {@code querying}. It must run on the loop. */
    void finishQueries(long nowNanos) {
        List<KeyRequest> writes = List.copyOf(queryingWrites);
        queryingWrites.clear();
        for (KeyRequest write : writes) {
            if (write.isCancelled(nowNanos)) {
                write.onFailure(new RequestException(RequestException.Kind.NOQUORUM));
            } else if (write.isProbingClient(nowNanos)) {
                queryingWrites.add(write);
                loop.schedule(Duration.ofMillis(1), () -> finishQueries(nowNanos));
            } else {
                runKeyRequest(write);
            }
        }
    }

    /** Fails the writes whose keys start with {@code querying}, after the results that are already released. */
    void failQueries() {
        loop.execute(() -> {
            List<KeyRequest> writes = List.copyOf(queryingWrites);
            queryingWrites.clear();
            writes.forEach(write -> write.onFailure(new RequestException(RequestException.Kind.NOQUORUM)));
        });
    }

    @Override
    public Duration getMaxEventTimeLead() {
        return Duration.ofSeconds(7);
    }

    @Override
    public long getCountedWaitNanos(
            long token, boolean write, long sinceNanos, long readNanos, long nowNanos, long pipelineWaitNanos) {
        if (outageStartNanos == null) {
            return pipelineWaitNanos;
        }
        long outageNanos = getCountedWaitNanos(sinceNanos, nowNanos);
        return failsOnlyStores && !write ? Math.min(outageNanos, pipelineWaitNanos) : outageNanos;
    }

    @Override
    public long getCountedWaitNanos(long sinceNanos, long nowNanos) {
        Long startNanos = outageStartNanos;
        return startNanos == null ? 0 : Math.min(nowNanos - sinceNanos, nowNanos - startNanos);
    }

    @Override
    public boolean hasBacklog(RecordBuffer key) {
        return backlogged;
    }

    @Override
    public void submit(KeyRequest request) {
        if (retainsRequests) {
            submittedRequests.add(request);
        }
        if (request.getKind() != KeyRequest.Kind.GET
                && request.getRecord().toKey().toString().startsWith("querying")) {
            queryingWrites.add(request);
            requestCount.incrementAndGet();
        } else {
            runKeyRequest(request);
        }
    }

    private void runKeyRequest(KeyRequest request) {
        RecordBuffer record = request.getRecord();
        Key key = record.toKey();
        if (successorsByKey.containsKey(key)) {
            successorsByKey.get(key).add(request);
            return;
        }
        if (tryAwaitMemory(request, key)) {
            return;
        }
        Callback<VersionedValue> callback = Callback.of(
                previous -> {
                    if (request.getKind() == KeyRequest.Kind.GET) {
                        record.setRecord(previous);
                        request.setReadTime(TimeBounds.ofExact(TestServer.NOW_MILLIS * 1000));
                    }
                    if (request.getKind() == KeyRequest.Kind.UPDATE
                            && request.getUpdateResult().error() != null) {
                        request.onFailure(new RequestException(RequestException.Kind.ERR));
                    } else {
                        request.onSuccess(previous != null);
                    }
                },
                cause -> request.onFailure((RequestException) cause));
        runRequest(key, request.getDeadlineNanos(), limitValue(request, callback), () -> switch (request.getKind()) {
            case UPDATE -> applyUpdate(request, key);
            case GET -> values.get(key);
            case SET ->
                values.put(
                        key,
                        new VersionedValue(
                                new Version(1, 1),
                                record.toRecord().value(),
                                request.getExpiry().toUnixTime(TestServer.NOW_MILLIS)));
            case DELETE -> values.remove(key);
            case SET_NEWER ->
                values.put(
                        key,
                        new EventTimeWrite(
                                        request.getEventTimeMillis(),
                                        record.toRecord().value(),
                                        request.getExpiry())
                                .toRecord(TestServer.NOW_MILLIS));
        });
    }

    /** Returns true if {@code request} is a write that first has to reserve memory for the present value. */
    private boolean tryAwaitMemory(KeyRequest request, Key key) {
        boolean retried =
                request.getKind() != KeyRequest.Kind.GET && key.toString().startsWith("retried");
        VersionedValue value = values.get(key);
        if (!enforcesReadLimit
                || !(retried || request.getKind() == KeyRequest.Kind.UPDATE)
                || value == null
                || value.getValueLength() <= request.getMaxReadBytes()) {
            return false;
        }
        successorsByKey.put(key, new ArrayList<>());
        request.setPossiblyApplied(retried);
        loop.execute(() -> request.reserveReadBytes(value.getValueLength(), refusal -> {
            List<KeyRequest> successors = successorsByKey.remove(key);
            if (refusal == null) {
                runKeyRequest(request);
            } else {
                request.onFailure(
                        retried ? new RequestException(RequestException.Kind.UNCERTAIN) : (RequestException) refusal);
            }
            successors.forEach(this::runKeyRequest);
        }));
        requestCount.incrementAndGet();
        return true;
    }

    private VersionedValue applyUpdate(KeyRequest request, Key key) {
        VersionedValue previous = values.get(key);
        var time = new UpdateTime(TimeBounds.ofExact(TestServer.NOW_MILLIS * 1000), Long.MAX_VALUE);
        UpdateResult result = request.getUpdate().apply(KeyState.of(previous), time);
        request.setUpdateResult(result);
        KeyState state = result.newState();
        changeCount.addAndGet(state == null ? 0 : 1);
        if (state != null && state.hasValue()) {
            values.put(key, new VersionedValue(new Version(1, 1), state.getValue(), state.getExpiresAtMillis()));
        }
        return previous;
    }

    @Override
    public void importRecord(Key key, ImportedRecord record, ClientCall<ImportedRecord.Outcome> call) {
        var value = new VersionedValue(new Version(1, 1), record.value(), record.expiresAtMillis());
        runRequest(
                key,
                call.getDeadlineNanos(),
                call,
                () -> new ImportedRecord.Finished(values.putIfAbsent(key, value) == null));
    }

    @Override
    public boolean isActive(FeatureLevel level) {
        return featureLevel.isAtLeast(level);
    }

    @Override
    public void scan(TokenRange range, int recordCount, ClientCall<ScanPage> call) {
        List<Key> keys = values.tailMap(new Key(range.first(), new byte[0])).keySet().stream()
                .takeWhile(key -> range.contains(key.getToken()))
                .limit(recordCount)
                .toList();
        call.onSuccess(new ScanPage(
                keys, keys.size() < recordCount ? range.last() : keys.getLast().getToken()));
    }

    private Callback<VersionedValue> limitValue(KeyRequest request, Callback<VersionedValue> callback) {
        if (!enforcesReadLimit || request.getKind() != KeyRequest.Kind.GET) {
            return callback;
        }
        return Callback.of(
                value -> {
                    if (value == null || value.getValueLength() <= request.getMaxReadBytes()) {
                        callback.onSuccess(value);
                        return;
                    }
                    request.reserveReadBytes(value.getValueLength(), refusal -> {
                        if (refusal == null) {
                            callback.onSuccess(value);
                        } else {
                            callback.onFailure(refusal);
                        }
                    });
                },
                callback::onFailure);
    }

    private <T> void runRequest(Key key, long deadlineNanos, Callback<T> call, Supplier<T> operation) {
        requestCount.incrementAndGet();
        deadlinesByKey.put(key.toString(), deadlineNanos);
        if (outageClock != null
                && (!failsOnlyStores
                        || key.toString().startsWith("written")
                        || outageClock.getTimeNanos() - deadlineNanos >= 0)) {
            failAtDeadline(deadlineNanos, call);
            return;
        }
        for (RequestException.Kind kind : RequestException.Kind.values()) {
            if (key.toString().startsWith(kind.name())) {
                call.onFailure(new RequestException(kind));
                return;
            }
        }
        T result = operation.get();
        if (key.toString().startsWith("blocked")) {
            blockedResults.add(() -> {
                if (blockedFailure == null) {
                    call.onSuccess(result);
                } else {
                    call.onFailure(new RequestException(blockedFailure));
                }
            });
            blockedRequestArrived.countDown();
        } else {
            pendingResults.add(() -> call.onSuccess(result));
            loop.execute(() -> runInReverse(pendingResults));
        }
    }

    private static void runInReverse(List<Runnable> results) {
        while (!results.isEmpty()) {
            results.removeLast().run();
        }
    }
}
