package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs client requests against the replicas of their keys. Any node coordinates any key. Confined to one data loop.
 *
 * <p>{@link KeyQueue} admits a request and orders it with the others on its key. An {@link Operation} then runs the
 * register protocol as a sequence of {@link Round}s, each of which ends when {@link QuorumRule} accepts its replies.
 */
public final class Coordinator implements KeyValueService {
    private static final int MAX_CONCURRENT_SCANS = 64;
    private static final int READ_CREDIT_DIVISOR = 4;

    private final ReplicationSettings settings;
    private final Clock clock;
    private final Versions versions;
    private final RoundTable rounds;
    private final KeyQueue queue;
    private final AtomicInteger scanCount;
    private final long elapsedNanos;

    public Coordinator(
            ReplicationSettings settings,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            LocalProcess localProcess,
            ClusterView cluster,
            PublishedRanges ranges,
            Replica localReplica) {
        this.settings = settings;
        this.clock = environment.clock();
        this.scanCount = new AtomicInteger();
        this.elapsedNanos = 0;
        this.versions = new Versions(environment);
        PeerLatencies latencies = new PeerLatencies(settings, clock);
        Router router = new Router(transport, localProcess, cluster, ranges, localReplica, latencies);
        this.rounds = new RoundTable(environment, dispatcher, router, latencies, localReplica.getStateCache());
        this.queue = new KeyQueue(settings, environment, new FlowControl(settings, latencies), this::startOperation);
    }

    private Coordinator(Coordinator shared, long elapsedNanos) {
        this.settings = shared.settings;
        this.clock = shared.clock;
        this.versions = shared.versions;
        this.rounds = shared.rounds;
        this.queue = shared.queue;
        this.scanCount = shared.scanCount;
        this.elapsedNanos = elapsedNanos;
    }

    @Override
    public KeyValueService withElapsedTime(long newElapsedNanos) {
        return new Coordinator(this, newElapsedNanos);
    }

    @Override
    public void get(Key key, Callback<@Nullable VersionedValue> callback) {
        // A read seldom stores, so after a wait its query may use most of the time that is reserved for a store.
        long creditNanos = Math.min(elapsedNanos, settings.requestTimeout().toNanos() / READ_CREDIT_DIVISOR);
        submitRequest(key, new ClientRequest.Get(getStartNanos() + creditNanos, callback));
    }

    @Override
    public void set(Key key, byte[] value, long expiresAtMillis, Callback<WriteResult> callback) {
        checkValueLength(value);
        submitRequest(key, new ClientRequest.Write(getStartNanos(), value, expiresAtMillis, callback));
    }

    @Override
    public void delete(Key key, Callback<WriteResult> callback) {
        submitRequest(key, new ClientRequest.Write(getStartNanos(), null, VersionedValue.NO_EXPIRY, callback));
    }

    @Override
    public void setNewer(Key key, Report report, Callback<WriteResult> callback) {
        checkValueLength(report.value());
        submitRequest(key, new ClientRequest.SetNewer(getStartNanos(), report.toRecord(), callback));
    }

    @Override
    public void restoreReport(Key key, Report report, Callback<Boolean> callback) {
        checkValueLength(report.value());
        submitRequest(key, new ClientRequest.Restore(getStartNanos(), report.toRecord(), callback));
    }

    @Override
    public void scan(long firstToken, int recordCount, Callback<ScanPage> callback) {
        if (scanCount.get() >= MAX_CONCURRENT_SCANS) {
            callback.onFailure(new RequestException(RequestException.Kind.OVERLOADED));
            return;
        }
        scanCount.incrementAndGet();
        Callback<ScanPage> countingCallback = Callback.of(
                page -> {
                    scanCount.decrementAndGet();
                    callback.onSuccess(page);
                },
                failure -> {
                    scanCount.decrementAndGet();
                    callback.onFailure(failure);
                });
        Duration timeout =
                Duration.ofNanos(Math.max(0, settings.requestTimeout().toNanos() - elapsedNanos));
        new ScanOperation(rounds, versions, this, timeout, countingCallback).start(firstToken, recordCount);
    }

    private void submitRequest(Key key, ClientRequest request) {
        if (elapsedNanos == 0) {
            queue.submitRequest(key, request);
        } else {
            queue.submitDelayedRequest(key, request);
        }
    }

    private long getStartNanos() {
        return clock.getTimeNanos() - elapsedNanos;
    }

    private void startOperation(KeyQueue.Batch batch) {
        Operation operation = switch (batch.getRequests().getFirst()) {
            case ClientRequest.SetNewer _ -> new SetNewerOperation(rounds, batch);
            case ClientRequest.Restore _ -> new RestoreOperation(rounds, versions, batch);
            case ClientRequest.Get _, ClientRequest.Write _ -> new RegisterOperation(rounds, versions, batch);
        };
        operation.start();
    }

    private static void checkValueLength(byte[] value) {
        if (value.length > VersionedValue.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "value must be at most %d bytes, got %d".formatted(VersionedValue.MAX_VALUE_BYTES, value.length));
        }
    }
}
