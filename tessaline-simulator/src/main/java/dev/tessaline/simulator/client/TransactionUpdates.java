package dev.tessaline.simulator.client;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.RequestId;
import java.util.ArrayList;
import java.util.List;

/** Updates that use revisions and request ids as jobs do. No client command has them. */
final class TransactionUpdates {
    private TransactionUpdates() {}

    /** A revision, and an id for a write under it. */
    record Observation(Revision revision, RequestId requestId) {}

    /** Reads the value and the revision. The number of a result is the index of its observation. */
    static final class Watch implements KeyUpdate {
        private final long nonce;
        private final List<Observation> observations = new ArrayList<>();

        Watch(long nonce) {
            this.nonce = nonce;
        }

        @Override
        public UpdateResult apply(KeyState state, UpdateTime time) {
            observations.add(new Observation(state.getRevision(), state.createRequestId(nonce, time)));
            return UpdateResult.ofNoChange(observations.size() - 1).withValue(state.getValue());
        }

        @Override
        public boolean isExclusive() {
            return true;
        }

        Observation getObservation(UpdateResult result) {
            return observations.get(Math.toIntExact(result.number()));
        }
    }

    /** Applies {@code update} if the key has {@code revision}, and otherwise answers 0. */
    record Conditional(KeyUpdate update, Revision revision) implements KeyUpdate {
        @Override
        public UpdateResult apply(KeyState state, UpdateTime time) {
            return state.hasRevision(revision) ? update.apply(state, time) : UpdateResult.ofNoChange(0);
        }

        @Override
        public boolean isExclusive() {
            return true;
        }
    }

    /** Applies {@code update} at most once. */
    record Identified(KeyUpdate update, RequestId requestId) implements KeyUpdate {
        @Override
        public UpdateResult apply(KeyState state, UpdateTime time) {
            return update.apply(state, time);
        }

        @Override
        public RequestId getRequestId() {
            return requestId;
        }
    }
}
