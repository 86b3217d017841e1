package dev.tessaline.server.storage.cold;

import static dev.tessaline.server.storage.memory.NativeMemory.CACHE_LINE_BYTES;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.memory.NativeMemory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.memory.TokenHash;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the cold store without asking RocksDB: the versions of many keys, and the values of often-read ones.
 * It is outside the heap, where the collector would copy each new entry. Thread-safe.
 *
 * <p>The writer changes the tables, raises the generation, and then updates this cache. A reader notes the generation
 * before it reads the tables, and its result is cached only if that is unchanged, so no outdated record can enter. Readers
 * never wait: a shard that is locked counts as a miss.
 */
final class RecordCache implements Closeable {
    private record Shard(ReentrantLock lock, VersionCache versions, ValueCache values) {
        <T> @Nullable T tryApply(Function<Shard, @Nullable T> function) {
            if (!lock.tryLock()) {
                return null;
            }
            try {
                return function.apply(this);
            } finally {
                lock.unlock();
            }
        }

        void update(Consumer<Shard> action) {
            lock.lock();
            try {
                action.accept(this);
            } finally {
                lock.unlock();
            }
        }
    }

    private final Arena arena = Arena.ofShared();
    private final MemorySegment memory;
    private final Shard[] shards = new Shard[TokenHash.SHARD_COUNT];
    private final AtomicLong generation = new AtomicLong();

    RecordCache(StorageSettings settings) throws IOException {
        var random = new SecureRandom();
        Hasher64 hasher = Hashing.polymurHash2_0(random.nextLong(), random.nextLong(), random.nextLong());
        long versionBytes = settings.getVersionCacheBytes() & -CACHE_LINE_BYTES;
        memory = NativeMemory.allocate(versionBytes + settings.getValueCacheBytes(), arena);
        MemorySegment versions = memory.asSlice(0, versionBytes);
        MemorySegment values = memory.asSlice(versionBytes);
        Arrays.setAll(
                shards,
                index -> new Shard(
                        new ReentrantLock(),
                        new VersionCache(sliceShard(versions, index), hasher),
                        new ValueCache(sliceShard(values, index))));
    }

    MemorySegment getMemory() {
        return memory;
    }

    long getGeneration() {
        return generation.get();
    }

    @Nullable
    KeyState getState(Key key) {
        return getShard(key).tryApply(shard -> shard.versions.get(key));
    }

    @Nullable
    VersionedValue getValue(Key key) {
        return getShard(key).tryApply(shard -> shard.values.get(key));
    }

    /**
     * May cache the result of a read of the tables that began in {@code readGeneration}.
     *
     * @param value null if only the header was read
     */
    void offer(KeyState state, @Nullable VersionedValue value, long readGeneration) {
        RecordHeader header = state.header();
        if (header == null) {
            return;
        }
        var _ = getShard(header.key()).tryApply(shard -> {
            if (generation.get() == readGeneration) {
                shard.versions.put(header, state.sideRows());
                if (value != null) {
                    shard.values.offer(header.key(), value);
                }
            }
            return true;
        });
    }

    /** Follows {@code changes}, which were just made to the tables. */
    void applyChanges(List<LogChange> changes) {
        generation.incrementAndGet();
        List<TokenRange> erasedRanges = new ArrayList<>();
        for (LogChange change : changes) {
            switch (change) {
                case LogChange.OfKey keyChange -> replaceRecord(keyChange.key(), keyChange.value());
                case LogChange.OfRange(TokenRange range) -> erasedRanges.add(range);
            }
        }
        if (!erasedRanges.isEmpty()) {
            invalidateRanges(RangeSet.of(erasedRanges));
        }
    }

    /** Forgets {@code ranges}, which were just changed in the tables. It visits the whole cache. */
    void invalidateRanges(RangeSet ranges) {
        generation.incrementAndGet();
        for (Shard shard : shards) {
            shard.update(locked -> {
                locked.versions.removeRanges(ranges);
                locked.values.clear();
            });
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private void replaceRecord(Key key, @Nullable VersionedValue value) {
        getShard(key).update(shard -> {
            shard.values.replace(key, value);
            if (value == null) {
                shard.versions.remove(key);
            } else {
                shard.versions.put(new KeyedValue(key, value).getHeader(), RowCodec.needsSideRows(value));
            }
        });
    }

    private Shard getShard(Key key) {
        return shards[TokenHash.getShardIndex(key.getToken())];
    }

    private static MemorySegment sliceShard(MemorySegment memory, int shardIndex) {
        long shardBytes = (memory.byteSize() / TokenHash.SHARD_COUNT) & -CACHE_LINE_BYTES;
        return memory.asSlice(shardIndex * shardBytes, shardBytes);
    }
}
