package dev.tessaline.server.storage.cold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordCacheTest {
    private static final Key KEY = Key.of("key");

    private final RandomGenerator random = new SplittableRandom(1);
    private final Map<Key, VersionedValue> tables = new HashMap<>();
    private RecordCache cache;

    @BeforeEach
    void createCache() throws IOException {
        cache = new RecordCache(new StorageSettings(StorageSettings.MIN_MEMORY_BYTES));
    }

    @AfterEach
    void closeCache() {
        cache.close();
    }

    @Test
    void everyHitAgreesWithTheTables() {
        int hitCount = 0;
        for (int step = 0; step < 200_000; step++) {
            int keyNumber = random.nextInt(random.nextBoolean() ? 50 : 30_000);
            // Pairs of keys share a token.
            var key = new Key(
                    Key.of("t" + keyNumber / 2).getToken(),
                    Key.of("k" + keyNumber).getBytes());
            if (step % 10_000 == 0) {
                eraseRange(new TokenRange(key.getToken(), key.getToken() | (-1L >>> 3)));
            } else if (random.nextInt(4) == 0) {
                writeRecord(key, random.nextInt(10) == 0 ? null : createValue());
            } else if (readRecord(key)) {
                hitCount++;
            }
        }
        assertThat(hitCount).isGreaterThan(50_000);
    }

    @Test
    void refusesTheResultOfAReadThatOverlapsAWrite() {
        VersionedValue outdated = createValue();
        long generation = cache.getGeneration();
        writeRecord(KEY, null);

        cache.offer(createState(KEY, outdated), outdated, generation);
        cache.offer(createState(KEY, outdated), outdated, generation);

        assertThat(cache.getState(KEY)).isNull();
        assertThat(cache.getValue(KEY)).isNull();
    }

    @Test
    void keepsAnOftenReadValueThroughAPassOverOtherKeys() {
        writeRecord(KEY, createValue());
        readRecord(KEY);
        readRecord(KEY);
        for (int index = 0; index < 5000; index++) {
            Key key = Key.of("other:" + index);
            writeRecord(key, createValue());
            readRecord(key);
        }
        assertThat(readRecord(KEY)).isTrue();
    }

    private void writeRecord(Key key, VersionedValue value) {
        tables.put(key, value);
        cache.applyChanges(List.of(new LogChange.OfKey(key, value, true)));
    }

    private void eraseRange(TokenRange range) {
        tables.keySet().removeIf(key -> range.contains(key.getToken()));
        cache.applyChanges(List.of(new LogChange.OfRange(range)));
    }

    /** Returns whether the value was cached. */
    private boolean readRecord(Key key) {
        VersionedValue expected = tables.get(key);
        KeyState expectedState = expected == null ? KeyState.ABSENT : createState(key, expected);
        VersionedValue cached = cache.getValue(key);
        assertThat(cached).isIn(null, expected);
        assertThat(cache.getState(key)).isIn(null, expectedState);
        if (cached == null) {
            cache.offer(expectedState, expected, cache.getGeneration());
        }
        return cached != null;
    }

    private static KeyState createState(Key key, VersionedValue value) {
        return new KeyState(new KeyedValue(key, value).getHeader(), RowCodec.needsSideRows(value));
    }

    private VersionedValue createValue() {
        var version = new Version(random.nextLong(), random.nextLong());
        if (random.nextInt(10) == 0) {
            return VersionedValue.createTombstone(version);
        }
        byte[] bytes = new byte[random.nextInt(random.nextInt(20) == 0 ? 6000 : 200)];
        random.nextBytes(bytes);
        return new VersionedValue(version, bytes, random.nextLong() >>> random.nextInt(1, Long.SIZE));
    }
}
