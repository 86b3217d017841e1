package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the timestamps that jobs of release 0.6.0 have reserved for a key. Such a job may have ended while its store
 * is still on its way, so below feature level 5 a SET or DEL that does not exceed the {@link ReservationFence} must
 * exceed them. Confined to one data loop.
 */
final class ReservationReader {
    private final KeyValueService service;

    ReservationReader(KeyValueService service) {
        this.service = service;
    }

    /** A closed reservation counts too, since the job's store may have arrived after the caller's query. */
    void readReservedMicros(Key key, long deadlineNanos, Callback<Long> callback) {
        List<Request> requests = new ArrayList<>();
        Completion onRead = Completions.joinAll(2, failure -> {
            if (failure == null) {
                callback.onSuccess(Math.max(requests.getFirst().reservedMicros, requests.getLast().reservedMicros));
            } else {
                callback.onFailure(failure);
            }
        });
        requests.add(new Request(ReservationKeys.createReservationKey(key, false), deadlineNanos, onRead));
        requests.add(new Request(ReservationKeys.createReservationKey(key, true), deadlineNanos, onRead));
        requests.forEach(service::submit);
    }

    private static final class Request extends KeyRequest {
        private final Completion onRead;
        private long reservedMicros;

        Request(Key hiddenKey, long deadlineNanos, Completion onRead) {
            this.onRead = onRead;
            getRecord().setKey(hiddenKey);
            setDeadlineNanos(deadlineNanos);
            exclusiveOperation = (context, batch) -> new HeaderQuery(context, batch, this);
        }

        @Override
        boolean canPostponeDeadline() {
            return false;
        }

        @Override
        public int getMaxReadBytes() {
            return 1;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {
            throw new IllegalStateException("a query for a header has found a value of %d bytes".formatted(valueBytes));
        }

        @Override
        public void onSuccess(boolean keyExisted) {
            onRead.onComplete(null);
        }

        @Override
        public void onFailure(RequestException cause) {
            onRead.onComplete(cause);
        }
    }

    /** A job stores its key only once a quorum has the reservation, so the query needs no write-back. */
    private static final class HeaderQuery extends Operation {
        private final Request request;

        HeaderQuery(Context context, KeyQueue.Batch batch, Request request) {
            super(context, batch);
            this.request = request;
        }

        @Override
        void handleQueryResult(QueryResult result) {
            request.reservedMicros =
                    result.getLatest().getVersion().withoutPendingErasure().timestampMicros();
            batch.complete();
        }

        @Override
        void handleStored(RecordBuffer record) {
            throw new IllegalStateException("a query for a header stores nothing");
        }

        @Override
        void handleMissedVotes(Version promise) {
            throw new IllegalStateException("a query for a header stores nothing");
        }

        @Override
        boolean isPossiblyApplied() {
            return false;
        }

        @Override
        @Nullable
        RecordBuffer getValueBuffer() {
            return null;
        }
    }
}
