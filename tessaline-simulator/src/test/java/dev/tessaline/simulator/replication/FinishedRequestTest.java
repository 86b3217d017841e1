package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ResetEventTime;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinishedRequestTest extends CoordinatorFixture {
    @Test
    void coordinatorRetainsNoFinishedRequest() {
        List<WeakReference<Object>> references = new ArrayList<>();
        List<KeyRequest.Kind> kinds = new ArrayList<>(List.of(KeyRequest.Kind.values()));
        for (Key key : createKeys(20)) {
            Collections.rotate(kinds, 1);
            for (int index = 0; index < 6; index++) {
                submitRequest(key, kinds.get(index % kinds.size()), references);
            }
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));

        System.gc();

        assertThat(references).hasSize(240).allMatch(reference -> reference.refersTo(null));
    }

    /** The burst makes the queues grow, and its batches share buckets with those of the updates. */
    @Test
    void noFinishedBatchRetainsALargeValue() {
        List<Key> largeKeys = createKeys(500);
        for (Key key : largeKeys) {
            List.of(first, second, third).forEach(node -> node.plantRecord(key, 5, "x".repeat(5000)));
        }
        createKeys(6000).subList(3000, 6000).stream()
                .map(outsider::get)
                .toList()
                .forEach(cluster::awaitResult);
        List<WeakReference<Object>> values = new ArrayList<>();
        KeyUpdate read = (state, _) -> {
            values.add(new WeakReference<>(state.getValue()));
            return UpdateResult.ofNoChange(0);
        };
        largeKeys.stream()
                .map(key -> outsider.<UpdateResult>startRequest(call -> outsider.coordinator.update(key, read, call)))
                .toList()
                .forEach(cluster::awaitResult);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        System.gc();

        // The last reply stays in the buffers of the coordinator.
        assertThat(values)
                .hasSize(500)
                .filteredOn(value -> !value.refersTo(null))
                .hasSizeLessThan(3);
    }

    private void submitRequest(Key key, KeyRequest.Kind kind, List<WeakReference<Object>> references) {
        KeyRequest request = new KeyRequest() {
            @Override
            public int getMaxReadBytes() {
                return 1024;
            }

            @Override
            public void reserveReadBytes(int valueBytes, Completion completion) {
                throw new AssertionError("all values are small");
            }

            @Override
            public void onSuccess(boolean keyExisted) {}

            @Override
            public void onFailure(RequestException cause) {
                throw new AssertionError(cause);
            }
        };
        request.getRecord().setKey(key);
        switch (kind) {
            case UPDATE -> request.prepareUpdate(ResetEventTime.INSTANCE);
            case GET -> request.prepareGet();
            case SET -> request.prepareSet(VersionedValue.NO_EXPIRY, false);
            case DELETE -> request.prepareDelete();
            case SET_NEWER -> request.prepareSetNewer(START_MILLIS, VersionedValue.NO_EXPIRY, false);
        }
        request.getRecord().shareValue(new byte[8]);
        var _ = first.startRequest(call -> request.setDeadlineNanos(call.getDeadlineNanos()));
        first.coordinator.submit(request);
        references.add(new WeakReference<>(request));
        references.add(new WeakReference<>(request.getRecord()));
    }
}
