package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.store.WriteKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The specification of a record store as a sorted map, and a seeded source of mutations for it. */
final class StoreModel {
    private static final int KEY_COUNT = 1500;

    private final NavigableMap<Key, VersionedValue> records = new TreeMap<>();
    private final RandomGenerator random;
    private final List<Key> keys;
    private final boolean withReports;
    private final boolean withPromises;
    private long clock;

    /** The mutations of an even {@code seed} include reports. */
    StoreModel(long seed) {
        this(seed, false);
    }

    /** @param withPromises whether the mutations include prepares, accepts and pending erasures */
    StoreModel(long seed, boolean withPromises) {
        this.withPromises = withPromises;
        // Every ballot must be above Version.NONE.
        clock = withPromises ? 1000 : 0;
        random = new SplittableRandom(seed);
        withReports = seed % 2 == 0;
        keys = IntStream.range(0, KEY_COUNT).mapToObj(StoreModel::createKey).toList();
    }

    static void submit(RecordStore store, Mutation mutation, Completion completion) {
        switch (mutation) {
            case Mutation.Merge merge -> store.write(merge.records(), RecordStore.NO_DEADLINE, completion);
            case Mutation.Purge purge -> store.purge(purge.headers(), completion);
            case Mutation.DeleteRanges deletion -> store.deleteRanges(deletion.ranges(), completion);
            case Mutation.WriteMetadata _ -> throw new IllegalArgumentException("the model has no metadata");
        }
    }

    Mutation createMutation() {
        int choice = random.nextInt(100);
        if (choice < 3) {
            return new Mutation.DeleteRanges(RangeSet.of(chooseRange())
                    .intersect(RangeSet.of(chooseRange()).complement()));
        }
        List<KeyedValue> values =
                Stream.generate(this::createRecord).limit(random.nextInt(80)).toList();
        return choice < 15
                ? new Mutation.Purge(values.stream().map(KeyedValue::getHeader).toList())
                : new Mutation.Merge(values);
    }

    /** Returns up to {@code maxCount} records in key order. */
    List<KeyedValue> createSortedRecords(int maxCount) {
        NavigableMap<Key, KeyedValue> sorted = new TreeMap<>();
        Stream.generate(this::createRecord).limit(maxCount).forEach(record -> sorted.put(record.key(), record));
        return List.copyOf(sorted.values());
    }

    /** Applies {@code mutation}, and returns the writes that took effect. */
    List<RecordHeader> apply(Mutation mutation) {
        List<RecordHeader> changes = new ArrayList<>();
        if (mutation instanceof Mutation.Merge merge) {
            for (KeyedValue record : merge.records().toList()) {
                VersionedValue merged = record.value().mergeInto(records.get(record.key()));
                if (!merged.equals(records.put(record.key(), merged))) {
                    changes.add(new KeyedValue(record.key(), merged).getHeader());
                }
            }
        } else if (mutation instanceof Mutation.Purge purge) {
            purge.headers()
                    .forEach(header -> records.computeIfPresent(
                            header.key(),
                            (key, value) -> value.hasOpenPromise()
                                            || new KeyedValue(key, value)
                                                    .getHeader()
                                                    .supersedes(header)
                                    ? value
                                    : null));
        } else if (mutation instanceof Mutation.DeleteRanges deletion) {
            records.keySet().removeIf(key -> deletion.ranges().contains(key.getToken()));
        }
        return changes;
    }

    /** Returns the indexes of the records that their merge would store unchanged, without applying them. */
    BitSet findUnchangedRecords(List<KeyedValue> batch) {
        var unchanged = new BitSet();
        Map<Key, VersionedValue> merged = new HashMap<>();
        for (int index = 0; index < batch.size(); index++) {
            Key key = batch.get(index).key();
            VersionedValue value = batch.get(index).value();
            merged.put(key, value.mergeInto(merged.getOrDefault(key, records.get(key))));
            unchanged.set(index, value.equals(merged.get(key)));
        }
        return unchanged;
    }

    VersionedValue read(Key key) {
        return records.get(key);
    }

    List<KeyedValue> scan(TokenRange range) {
        return records.entrySet().stream()
                .filter(entry -> range.contains(entry.getKey().getToken()))
                .map(entry -> new KeyedValue(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Prefers low indexes, so that some keys stay in the log while others reach the cold store. */
    Key chooseKey(RandomGenerator source) {
        return keys.get(source.nextInt(1 + source.nextInt(KEY_COUNT)));
    }

    TokenRange chooseRange() {
        long first = chooseKey(random).getToken();
        long second = chooseKey(random).getToken();
        return new TokenRange(Math.min(first, second), Math.max(first, second));
    }

    /** Returns a prepare whose ballot is near the versions of the latest records. */
    VersionedValue createPrepare() {
        return VersionedValue.createPlaceholder(new Version(
                clock / 100 + 2 - random.nextInt(12), WriteKind.PLAIN.createWriteId(2L * random.nextInt(3))));
    }

    private KeyedValue createRecord() {
        KeyedValue record = createBlindRecord();
        if (!withPromises) {
            return record;
        }
        VersionedValue value = record.value();
        return new KeyedValue(
                record.key(),
                switch (random.nextInt(10)) {
                    case 0, 1, 2 -> createPrepare();
                    case 3, 4 -> value.withExtension(createAcceptExtension(value.version()));
                    case 5 -> value.withExtension(createPrepare().extension());
                    case 6 ->
                        value.isTombstone() && !value.version().hasReportHistory()
                                ? VersionedValue.createTombstone(value.version().withPendingErasure())
                                : value;
                    default -> value;
                });
    }

    private RecordExtension createAcceptExtension(Version ballot) {
        var root = new Version(random.nextLong(1L << 60), 1);
        var history = new ChangeHistory(root, root, List.of());
        for (int count = random.nextInt(ChangeHistory.CAPACITY + 2); count > 0; count--) {
            history = history.withChange(
                    new ChangeHistory.Change(ballot, new RequestId(random.nextLong(), random.nextLong()), count),
                    _ -> false);
        }
        return new RecordExtension(ballot, random.nextBoolean() ? WriteInfo.ofBlindWrite(root) : null, history);
    }

    private KeyedValue createBlindRecord() {
        long writeId = withReports && random.nextInt(8) == 0
                ? WriteKind.REPORT.createWriteId(0)
                : WriteKind.PLAIN.createWriteId(2);
        var version = new Version(Math.max(0, clock++ / 100 - random.nextInt(8)), writeId);
        int choice = random.nextInt(100);
        if (choice < 15) {
            return new KeyedValue(chooseKey(random), VersionedValue.createTombstone(version));
        }
        byte[] bytes = new byte[random.nextInt(choice < 22 ? 12_000 : 700)];
        random.nextBytes(bytes);
        long expiry = random.nextInt(10) == 0 ? clock : VersionedValue.NO_EXPIRY;
        return new KeyedValue(chooseKey(random), new VersionedValue(version, bytes, expiry));
    }

    /** Includes keys that share a slot, keys that share a token, and both ends of the ring. */
    private static Key createKey(int index) {
        Key key = Key.of(index % 5 == 0 ? "{tag}" + index : "key:" + index);
        return switch (index % 50) {
            case 1 -> new Key(Long.MIN_VALUE, key.getBytes());
            case 2 -> new Key(Long.MAX_VALUE, key.getBytes());
            case 3 -> new Key(42, key.getBytes());
            default -> key;
        };
    }
}
