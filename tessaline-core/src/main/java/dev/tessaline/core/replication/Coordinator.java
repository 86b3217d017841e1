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
import org.jspecify.annotations.Nullable;

/**
 * Runs client requests against the replicas of their keys. Any node coordinates any key. Confined to one data loop.
 *
 * <p>{@link KeyQueue} admits a request and orders it with the others on its key. An {@link Operation} then runs the
 * register protocol as a sequence of {@link Round}s, each of which ends when {@link QuorumRule} accepts its replies.
 */
public final class Coordinator implements KeyValueService {
    private static final int MAX_CONCURRENT_SCANS = 64;

    private final ReplicationSettings settings;
    private final Clock clock;
    private final Versions versions;
    private final RoundTable rounds;
    private final KeyQueue queue;
    private int scanCount;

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
        this.versions = new Versions(environment);
        PeerLatencies latencies = new PeerLatencies(settings, clock);
        Router router = new Router(transport, localProcess, cluster, ranges, localReplica, latencies);
        this.rounds = new RoundTable(environment, dispatcher, router, latencies, localReplica.getStateCache());
        this.queue = new KeyQueue(settings, environment, new FlowControl(settings, latencies), this::startOperation);
    }

    @Override
    public void get(Key key, Callback<@Nullable VersionedValue> callback) {
        queue.submitRequest(key, new ClientRequest.Get(clock.getTimeNanos(), callback));
    }

    @Override
    public void set(Key key, byte[] value, long expiresAtMillis, Callback<WriteResult> callback) {
        checkValueLength(value);
        queue.submitRequest(key, new ClientRequest.Write(clock.getTimeNanos(), value, expiresAtMillis, callback));
    }

    @Override
    public void delete(Key key, Callback<WriteResult> callback) {
        queue.submitRequest(
                key, new ClientRequest.Write(clock.getTimeNanos(), null, VersionedValue.NO_EXPIRY, callback));
    }

    @Override
    public void setNewer(Key key, Report report, Callback<WriteResult> callback) {
        checkValueLength(report.value());
        queue.submitRequest(key, new ClientRequest.SetNewer(clock.getTimeNanos(), report.toRecord(), callback));
    }

    @Override
    public void restoreReport(Key key, Report report, Callback<Boolean> callback) {
        checkValueLength(report.value());
        queue.submitRequest(key, new ClientRequest.Restore(clock.getTimeNanos(), report.toRecord(), callback));
    }

    @Override
    public void scan(long firstToken, int recordCount, Callback<ScanPage> callback) {
        if (scanCount >= MAX_CONCURRENT_SCANS) {
            callback.onFailure(new RequestException(RequestException.Kind.TRYAGAIN));
            return;
        }
        scanCount++;
        Callback<ScanPage> countingCallback = Callback.of(
                page -> {
                    scanCount--;
                    callback.onSuccess(page);
                },
                failure -> {
                    scanCount--;
                    callback.onFailure(failure);
                });
        new ScanOperation(rounds, versions, this, settings.requestTimeout(), countingCallback)
                .start(firstToken, recordCount);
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
