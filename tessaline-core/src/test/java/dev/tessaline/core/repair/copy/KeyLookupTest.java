package dev.tessaline.core.repair.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyLookupTest {
    private static final int BUDGET_BYTES = 64 << 10;
    private static final int LARGE_BYTES = 1 << 20;

    private final List<Integer> loadedSizes = new ArrayList<>();

    @Test
    void loadsOnlyOneOfTheLargeValuesThatFollowASmallOne() {
        List<Key> keys = IntStream.range(0, 20)
                .mapToObj(index -> Key.of((index < 3 ? "small" : "large") + index))
                .toList();
        var result = new CompletableFuture<KeyLookup.Result>();

        KeyLookup.readRecords(
                createStore(), keys, BUDGET_BYTES, Callback.of(result::complete, result::completeExceptionally));

        assertThat(result.join().keyCount()).isEqualTo(4);
        assertThat(result.join().records()).map(KeyedValue::key).isEqualTo(keys.subList(0, 4));
        assertThat(result.join().records().getLast().value().getValueLength()).isEqualTo(LARGE_BYTES);
        assertThat(loadedSizes).containsExactly(1, 1, 1, LARGE_BYTES);
    }

    /** Returns a store that has every key in memory, and supports only reads. */
    private RecordStore createStore() {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (!method.getName().equals("tryRead")) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            var record = (RecordBuffer) arguments[0];
            int sizeBytes = record.toKey().toString().startsWith("small") ? 1 : LARGE_BYTES;
            record.setRecord(new VersionedValue(new Version(1, 1), new byte[sizeBytes], VersionedValue.NO_EXPIRY), (int)
                    arguments[1]);
            if (record.isValueLoaded()) {
                loadedSizes.add(sizeBytes);
            }
            return true;
        };
        return (RecordStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {RecordStore.class}, handler);
    }
}
