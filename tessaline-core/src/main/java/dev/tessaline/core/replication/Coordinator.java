package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs client requests against the replicas of their keys. Any node coordinates any key. Confined to one data loop.
 *
 * <p>{@link KeyQueue} orders a request with the others on its key. An {@link Operation} then runs the
 * register protocol as a sequence of {@link Round}s, each of which ends when {@link QuorumRule} accepts its replies.
 */
public final class Coordinator implements KeyValueService {
    /** The part of the request timeout that is reserved for a store. */
    private static final int STORE_TIME_DIVISOR = 3;
    /** A read seldom stores, so one that has little time left reserves less. */
    private static final int MIN_WRITE_BACK_TIME_DIVISOR = 12;

    private final long timeoutNanos;
    private final Clock clock;
    private final ClusterClock clusterClock;
    private final TimeAdmission timeAdmission;
    private final Metrics.Counter ignoredReports;
    private final Versions versions;
    private final RoundTable rounds;
    private final KeyQueue queue;

    public Coordinator(
            ReplicationSettings settings,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            LocalProcess localProcess,
            ClusterView cluster,
            ClusterClock clusterClock,
            PublishedRanges ranges,
            Replica localReplica) {
        this.timeoutNanos = settings.requestTimeout().toNanos();
        this.clock = environment.clock();

        this.clusterClock = clusterClock;
        this.timeAdmission = new TimeAdmission(clusterClock, environment, settings);
        this.ignoredReports = environment
                .metrics()
                .registerCounter(
                        "reports_ignored", "Acknowledged reports that were older than the record of their key.");
        this.versions = new Versions(environment);
        PeerLatencies latencies = new PeerLatencies(settings, clock);
        Router router = new Router(transport, localProcess, cluster, ranges, localReplica, latencies);
        this.rounds = new RoundTable(environment, dispatcher, router, latencies, localReplica.getStateCache());
        this.queue = new KeyQueue(clock, this::startOperation);
    }

    @Override
    public Duration getMaxEventTimeLead() {
        return timeAdmission.getMaxEventTimeLead();
    }

    @Override
    public void get(Key key, ClientCall<@Nullable VersionedValue> call) {
        long nowNanos = clock.getTimeNanos();
        long queryNanos = Math.min(
                timeoutNanos - timeoutNanos / STORE_TIME_DIVISOR,
                call.getDeadlineNanos() - nowNanos - timeoutNanos / MIN_WRITE_BACK_TIME_DIVISOR);
        queue.submitRequest(key, new ClientRequest.Get(nowNanos + queryNanos, call));
    }

    @Override
    public void set(Key key, byte[] value, Expiry expiry, ClientCall<WriteResult> call) {
        checkValueLength(value);
        queue.submitRequest(key, new ClientRequest.Write(getQueryDeadlineNanos(call), value, expiry, call));
    }

    @Override
    public void delete(Key key, ClientCall<WriteResult> call) {
        queue.submitRequest(key, new ClientRequest.Write(getQueryDeadlineNanos(call), null, Expiry.NONE, call));
    }

    @Override
    public void setNewer(Key key, EventTimeWrite report, ClientCall<WriteResult> call) {
        checkValueLength(report.value());
        queue.submitRequest(key, new ClientRequest.SetNewer(getQueryDeadlineNanos(call), report, call));
    }

    @Override
    public void restoreReport(Key key, EventTimeWrite report, ClientCall<Boolean> call) {
        checkValueLength(report.value());
        queue.submitRequest(key, new ClientRequest.Restore(getQueryDeadlineNanos(call), report, call));
    }

    @Override
    public void importRecord(Key key, ImportedRecord record, ClientCall<ImportedRecord.Outcome> call) {
        checkValueLength(record.value());
        new ImportOperation(this, clusterClock, key, record, call).start();
    }

    /** Reads the record of {@code key} without regard to the time. */
    public void readRecord(Key key, ClientCall<StoredRecord> call) {
        queue.submitRequest(key, new ClientRequest.ReadRecord(getQueryDeadlineNanos(call), call));
    }

    /** Stores {@code value}, whose version follows from a {@link #readRecord} under {@code sourceReplicatedRound}. */
    public void storeRecord(Key key, VersionedValue value, long sourceReplicatedRound, ClientCall<Empty> call) {
        queue.submitRequest(
                key, new ClientRequest.StoreRecord(getQueryDeadlineNanos(call), value, sourceReplicatedRound, call));
    }

    @Override
    public void scan(TokenRange range, int recordCount, ClientCall<ScanPage> call) {
        new ScanOperation(rounds, clusterClock, this, range, call).start(recordCount);
    }

    private long getQueryDeadlineNanos(ClientCall<?> write) {
        return write.getDeadlineNanos() - timeoutNanos / STORE_TIME_DIVISOR;
    }

    private void startOperation(KeyQueue.Batch batch) {
        Operation operation = switch (batch.getRequests().getFirst()) {
            case ClientRequest.SetNewer _ -> new SetNewerOperation(rounds, timeAdmission, ignoredReports, batch);
            case ClientRequest.Restore _ -> new RestoreOperation(rounds, timeAdmission, batch);
            case ClientRequest.ReadRecord _, ClientRequest.StoreRecord _ ->
                new RecordOperation(rounds, timeAdmission, batch);
            case ClientRequest.Get _, ClientRequest.Write _ ->
                new RegisterOperation(rounds, timeAdmission, versions, batch);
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
