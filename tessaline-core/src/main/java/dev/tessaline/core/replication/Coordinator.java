package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.replica.Replica;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs client requests against the replicas of their keys. Any node coordinates any key. Confined to one data loop.
 *
 * <p>{@link KeyQueue} orders a request with the others on its key. An {@link Operation} then runs the register protocol as a
 * sequence of {@code Round}s, each of which ends when the quorum rule accepts its replies. The argument for correctness is per
 * key, but the costs are per batch: the rounds of a turn share their messages, clock reads, quorum verdicts and commit requests.
 */
public final class Coordinator implements KeyValueService {
    /** The part of the request timeout that is reserved for a store. */
    private static final int STORE_TIME_DIVISOR = 3;

    /** A read seldom stores, so one that has little time left reserves less. */
    private static final int MIN_WRITE_BACK_TIME_DIVISOR = 12;

    private final long storeNanos;
    private final long maxQueryNanos;
    private final long minWriteBackNanos;
    private final ClusterClock clusterClock;
    private final Operation.Context operations;
    private final KeyQueue queue;

    public Coordinator(
            ReplicationContext context,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            Replica localReplica) {
        long timeoutNanos = context.settings().requestTimeout().toNanos();
        storeNanos = timeoutNanos / STORE_TIME_DIVISOR;
        maxQueryNanos = timeoutNanos - storeNanos;
        minWriteBackNanos = timeoutNanos / MIN_WRITE_BACK_TIME_DIVISOR;
        clusterClock = context.clusterClock();
        var rounds = new RoundTable(context, environment, transport, dispatcher, localReplica);
        var timeAdmission = new TimeAdmission(clusterClock, environment, context.settings());
        var writeDates = new WriteDates(this, rounds, timeAdmission);
        operations = new Operation.Context(
                rounds,
                timeAdmission,
                new Versions(environment),
                environment
                        .metrics()
                        .registerCounter(
                                "reports_ignored",
                                "Acknowledged reports that were older than the record of their key."),
                new QueryResult(),
                new JobWriter(this, rounds, timeAdmission, writeDates, context.localProcess()),
                writeDates);
        queue = new KeyQueue(operations, environment.random().nextLong(), timeoutNanos);
    }

    @Override
    public Duration getMaxEventTimeLead() {
        return operations.timeAdmission().getMaxEventTimeLead();
    }

    @Override
    public void submit(KeyRequest request) {
        if (request.isRead()) {
            long nowNanos = operations.rounds().getTimeNanos();
            request.queryDeadlineNanos =
                    nowNanos + Math.min(maxQueryNanos, request.getDeadlineNanos() - nowNanos - minWriteBackNanos);
        } else {
            checkValueLength(request.getRecord().getValueLength());
            request.queryDeadlineNanos = request.getDeadlineNanos() - storeNanos;
        }
        if (request.getKind() == KeyRequest.Kind.DELETE) {
            request.getRecord().setHeader(0, 0, VersionedValue.NO_EXPIRY, RecordBuffer.TOMBSTONE);
        }
        queue.submitRequest(request);
    }

    @Override
    public long getCountedWaitNanos(
            long token, boolean write, long sinceNanos, long readNanos, long nowNanos, long pipelineWaitNanos) {
        return operations
                .rounds()
                .getCountedWaitNanos(token, write, sinceNanos, readNanos, nowNanos, pipelineWaitNanos);
    }

    @Override
    public long getCountedWaitNanos(long sinceNanos, long nowNanos) {
        return operations.rounds().getCountedWaitNanos(sinceNanos, nowNanos);
    }

    @Override
    public boolean hasBacklog(RecordBuffer key) {
        return queue.hasBacklog(key);
    }

    @Override
    public void restoreReport(Key key, EventTimeWrite report, ClientCall<Boolean> call) {
        var request = new CallRequest<Boolean>(key, call);
        request.prepareReport(report);
        request.exclusiveOperation = batch -> new RestoreOperation(operations, batch, request);
        submit(request);
    }

    /** Reads the record of {@code key} without regard to the time. */
    void readRecord(Key key, ClientCall<StoredRecord> call) {
        var request = new CallRequest<StoredRecord>(key, call);
        request.exclusiveOperation = batch -> new ReadRecordOperation(operations, batch, request);
        submit(request);
    }

    /** Reads the headers of two hidden records concurrently. */
    void readRecordPair(
            Key firstKey,
            Key secondKey,
            long deadlineNanos,
            BiConsumer<StoredRecord, StoredRecord> onRead,
            Consumer<Exception> onFailure) {
        var records = new StoredRecord[2];
        Completion onRecord = Completions.joinAll(records.length, failure -> {
            if (failure == null) {
                onRead.accept(records[0], records[1]);
            } else {
                onFailure.accept(failure);
            }
        });
        for (int index = 0; index < records.length; index++) {
            int recordIndex = index;
            Consumer<StoredRecord> keepRecord = record -> {
                records[recordIndex] = record;
                onRecord.onComplete(null);
            };
            readRecord(
                    index == 0 ? firstKey : secondKey,
                    new JobCall<>(
                            operations.rounds(), deadlineNanos, null, Callback.of(keepRecord, onRecord::onComplete)));
        }
    }

    /** Stores {@code value}, whose version follows from a {@link #readRecord} under {@code sourceReplicatedRound}. */
    void storeRecord(Key key, VersionedValue value, long sourceReplicatedRound, ClientCall<Empty> call) {
        var request = new CallRequest<Empty>(key, call);
        request.prepareSet(VersionedValue.NO_EXPIRY, false);
        request.getRecord().setRecord(value);
        request.setResult(Empty.INSTANCE);
        request.exclusiveOperation = batch -> new StoreRecordOperation(operations, batch, sourceReplicatedRound);
        submit(request);
    }

    /** Makes every later query of {@code key} find a {@link ReservationFence} of at least {@code reservedMicros}. */
    void raiseFence(Key key, long reservedMicros, ClientCall<Empty> call) {
        var request = new CallRequest<Empty>(key, call);
        request.prepareSet(VersionedValue.NO_EXPIRY, false);
        request.getRecord().setHeader(0, 0, VersionedValue.NO_EXPIRY, RecordBuffer.TOMBSTONE);
        request.setResult(Empty.INSTANCE);
        request.exclusiveOperation = batch -> new RaiseFenceOperation(operations, batch, reservedMicros);
        submit(request);
    }

    @Override
    public void scan(TokenRange range, int recordCount, ClientCall<ScanPage> call) {
        new ScanOperation(operations.rounds(), clusterClock, this, range, call).start(recordCount);
    }

    private static void checkValueLength(int length) {
        if (length > VersionedValue.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "value must be at most %d bytes, got %d".formatted(VersionedValue.MAX_VALUE_BYTES, length));
        }
    }
}
