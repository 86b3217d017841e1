package dev.tessaline.server.exchange;

import static dev.tessaline.server.client.NodeClient.createCommand;
import static dev.tessaline.server.client.RedisConnection.isError;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.client.RedisConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Reads the strings and hashes of one Redis server. It asks for their sizes first, so that neither side buffers more
 * than a few MiB. A full server refuses transactions, so a value is read between two reads of its time to live, which must agree.
 */
final class RedisKeyReader {
    private static final int SCAN_KEY_COUNT = 1000;

    /** A hash within the limits needs less than this, unless it has shrunk. So a larger one is measured before it is read. */
    private static final int MAX_HASH_MEMORY_BYTES = 8 * HashFields.MAX_BYTES;

    private static final int COMMANDS_PER_READ = 3;
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** The time to live of a key or field that does not exist. */
    private static final long NO_KEY = -2;

    /** Receives each key once, or again if SCAN repeats it. */
    interface Receiver {
        void acceptRecord(ExportedRecord record) throws IOException, InterruptedException;

        /** {@code typeName} is neither a string nor a hash. */
        void acceptOtherType(byte[] key, String typeName) throws IOException;

        /** An aborted resharding has left this copy, which no client can read, or else slots are moving. */
        void acceptOrphanKey(byte[] key, String server) throws IOException;

        /** The key is a string or a hash that cannot be stored, for {@code reason}. */
        void acceptInvalidKey(byte[] key, String reason) throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Candidate(byte[] key, boolean hash) {}

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Hash(byte[] key, HashFields fields, long expiresAtMillis) {}

    private final RedisConnection connection;
    private final long maxWindowBytes;
    private final LongSupplier clusterTimeMillis;
    private final Receiver receiver;

    /** The keys that have changed between two of the commands that read them. */
    private List<byte[]> changedKeys = new ArrayList<>();

    private int attemptCount;

    RedisKeyReader(RedisConnection connection, long maxWindowBytes, LongSupplier clusterTimeMillis, Receiver receiver) {
        this.maxWindowBytes = maxWindowBytes;
        this.connection = connection;
        this.clusterTimeMillis = clusterTimeMillis;
        this.receiver = receiver;
    }

    void readKeys(String pattern) throws IOException, InterruptedException {
        String cursor = "0";
        do {
            List<?> page =
                    (List<?>) connection.executeCommand("SCAN", cursor, "MATCH", pattern, "COUNT", SCAN_KEY_COUNT);
            cursor = new String((byte[]) page.get(0), UTF_8);
            List<byte[]> keys =
                    ((List<?>) page.get(1)).stream().map(byte[].class::cast).toList();
            for (attemptCount = 1; !keys.isEmpty(); attemptCount++) {
                changedKeys = new ArrayList<>();
                readCandidates(findCandidates(keys));
                keys = changedKeys;
            }
        } while (!cursor.equals("0"));
    }

    private List<Candidate> findCandidates(List<byte[]> keys) throws IOException {
        List<Object> types = connection.executeCommands(
                keys.stream().map(key -> createCommand("TYPE", key)).toList());
        List<Candidate> candidates = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            byte[] key = keys.get(index);
            if (isError(types.get(index), "MOVED")) {
                receiver.acceptOrphanKey(key, connection.getAddress());
                continue;
            }
            String typeName = new String((byte[]) connection.checkReply(types.get(index)), UTF_8);
            if (!typeName.equals("string") && !typeName.equals("hash")) {
                if (!typeName.equals("none")) {
                    receiver.acceptOtherType(key, typeName);
                }
            } else if (key.length > Key.MAX_BYTES) {
                receiver.acceptInvalidKey(
                        key, "a key must have at most %d bytes, got %d".formatted(Key.MAX_BYTES, key.length));
            } else if (ReservationKeys.isReservationKey(key, 0, key.length)) {
                receiver.acceptInvalidKey(key, ReservationKeys.RESERVED_KEY_MESSAGE);
            } else {
                candidates.add(new Candidate(key, typeName.equals("hash")));
            }
        }
        return candidates;
    }

    private void readCandidates(List<Candidate> candidates) throws IOException, InterruptedException {
        List<Object> sizes = connection.executeCommands(candidates.stream()
                .map(candidate -> candidate.hash
                        ? createCommand("MEMORY", "USAGE", candidate.key, "SAMPLES", HashFields.MAX_FIELD_COUNT)
                        : createCommand("STRLEN", candidate.key))
                .toList());
        List<Candidate> window = new ArrayList<>();
        long windowBytes = 0;
        for (int index = 0; index < candidates.size(); index++) {
            Candidate candidate = candidates.get(index);
            if (!checkType(candidate.key, sizes.get(index)) || !(sizes.get(index) instanceof Long sizeBytes)) {
                continue;
            }
            if (candidate.hash && sizeBytes > MAX_HASH_MEMORY_BYTES && exceedsHashLimits(candidate.key)) {
                receiver.acceptInvalidKey(
                        candidate.key,
                        "a hash must have at most %d fields and %d bytes, got about %d bytes"
                                .formatted(HashFields.MAX_FIELD_COUNT, HashFields.MAX_BYTES, sizeBytes));
            } else if (candidate.hash || checkValueLength(candidate.key, sizeBytes)) {
                window.add(candidate);
                windowBytes += sizeBytes;
            }
            if (windowBytes >= maxWindowBytes) {
                readWindow(window);
                window.clear();
                windowBytes = 0;
            }
        }
        readWindow(window);
    }

    /** Returns false also if {@code key} has changed its type, which its read then finds. */
    private boolean exceedsHashLimits(byte[] key) throws IOException {
        if (executeOnHash(List.of(createCommand("HLEN", key)))
                .anyMatch(count -> (Long) count > HashFields.MAX_FIELD_COUNT)) {
            return true;
        }
        List<List<byte[]>> commands = executeOnHash(List.of(createCommand("HKEYS", key)))
                .flatMap(names -> ((List<?>) names).stream())
                .map(name -> createCommand("HSTRLEN", key, name))
                .toList();
        return executeOnHash(commands).mapToLong(Long.class::cast).sum() > HashFields.MAX_BYTES;
    }

    /** Returns the replies other than WRONGTYPE. */
    private Stream<Object> executeOnHash(List<List<byte[]>> commands) throws IOException {
        List<Object> replies = new ArrayList<>();
        for (Object reply : connection.executeCommands(commands)) {
            if (!isError(reply, "WRONGTYPE")) {
                replies.add(connection.checkReply(reply));
            }
        }
        return replies.stream();
    }

    private void readWindow(List<Candidate> window) throws IOException, InterruptedException {
        List<List<byte[]>> commands = new ArrayList<>();
        for (Candidate candidate : window) {
            commands.add(createCommand("PTTL", candidate.key));
            commands.add(createCommand(candidate.hash ? "HGETALL" : "GET", candidate.key));
            commands.add(createCommand("PTTL", candidate.key));
        }
        long startNanos = System.nanoTime();
        List<Object> replies = connection.executeCommands(commands);
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + 1;
        // A time to live is independent of the source's clock. This reading is late, so no key expires early.
        long nowMillis = clusterTimeMillis.getAsLong();
        List<Hash> hashes = new ArrayList<>();
        for (int index = 0; index < window.size(); index++) {
            byte[] key = window.get(index).key;
            long earlierMillis = (Long) connection.checkReply(replies.get(COMMANDS_PER_READ * index));
            Object result = replies.get(COMMANDS_PER_READ * index + 1);
            long timeToLiveMillis = (Long) connection.checkReply(replies.get(COMMANDS_PER_READ * index + 2));
            if (timeToLiveMillis == NO_KEY || !checkType(key, result)) {
                continue;
            }
            if (!isSameExpiry(earlierMillis, timeToLiveMillis, elapsedMillis)) {
                changedKeys.add(key);
                continue;
            }
            long expiresAtMillis = timeToLiveMillis < 0
                    ? ExportedRecord.ABSENT
                    : Expiry.ofTimeToLive(timeToLiveMillis).toUnixTime(nowMillis);
            // Valkey keeps a hash whose fields have all expired until it reclaims them.
            if (result instanceof List<?> namesAndValues && !namesAndValues.isEmpty()) {
                HashFields fields = createHash(namesAndValues);
                String violation = fields.findLimitViolation();
                if (violation == null) {
                    hashes.add(new Hash(key, fields, expiresAtMillis));
                } else {
                    receiver.acceptInvalidKey(key, violation);
                }
            } else if (result instanceof byte[] value && checkValueLength(key, value.length)) {
                receiver.acceptRecord(new ExportedRecord(key, value, expiresAtMillis, ExportedRecord.ABSENT));
            }
        }
        acceptHashes(hashes);
    }

    /** Compares two replies of PTTL that are at most {@code elapsedMillis} apart. */
    private static boolean isSameExpiry(long earlierMillis, long laterMillis, long elapsedMillis) {
        return earlierMillis == laterMillis
                || (laterMillis >= 0 && earlierMillis > laterMillis && earlierMillis - laterMillis <= elapsedMillis);
    }

    /** A field that expires in the source would stay for ever. Servers before Redis 7.4 and Valkey 9 have none. */
    private void acceptHashes(List<Hash> hashes) throws IOException, InterruptedException {
        List<Object> replies = connection.executeCommands(
                hashes.stream().map(RedisKeyReader::createFieldExpiryCommand).toList());
        for (int index = 0; index < hashes.size(); index++) {
            Hash hash = hashes.get(index);
            Object reply = replies.get(index);
            if (!isError(reply, "ERR unknown command") && !checkType(hash.key, reply)) {
                continue;
            }
            List<?> timesToLive = reply instanceof List<?> list ? list : List.of();
            if (timesToLive.stream().anyMatch(timeToLive -> (Long) timeToLive >= 0)) {
                receiver.acceptInvalidKey(hash.key, "the fields of a hash must have no expiry");
            } else if (!timesToLive.contains(NO_KEY)) {
                receiver.acceptRecord(ExportedRecord.ofHash(hash.key, hash.fields, hash.expiresAtMillis));
            } else if (attemptCount < MAX_ATTEMPT_COUNT) {
                // That field may have expired since it was read.
                changedKeys.add(hash.key);
            } else {
                receiver.acceptInvalidKey(
                        hash.key,
                        "a field expired or was deleted during each of %d reads".formatted(MAX_ATTEMPT_COUNT));
            }
        }
    }

    private static List<byte[]> createFieldExpiryCommand(Hash hash) {
        List<byte[]> command = new ArrayList<>(createCommand("HPTTL", hash.key, "FIELDS", hash.fields.getFieldCount()));
        hash.fields.getFields().forEach(field -> command.add(field.name()));
        return command;
    }

    private static HashFields createHash(List<?> namesAndValues) {
        var hash = new HashFields(HashFields.NO_TIME);
        for (int index = 0; index < namesAndValues.size(); index += 2) {
            ExportedRecord.addField(
                    hash,
                    (byte[]) namesAndValues.get(index),
                    (byte[]) namesAndValues.get(index + 1),
                    ExportedRecord.ABSENT);
        }
        return hash;
    }

    private boolean checkValueLength(byte[] key, long length) throws IOException {
        if (length > VersionedValue.MAX_VALUE_BYTES) {
            receiver.acceptInvalidKey(
                    key,
                    "a value must have at most %d bytes, got %d".formatted(VersionedValue.MAX_VALUE_BYTES, length));
        }
        return length <= VersionedValue.MAX_VALUE_BYTES;
    }

    /** Returns false if {@code reply} shows that {@code key} has another type by now. Other errors are failures. */
    private boolean checkType(byte[] key, Object reply) throws IOException {
        if (isError(reply, "WRONGTYPE")) {
            changedKeys.add(key);
            return false;
        }
        var _ = connection.checkReply(reply);
        return true;
    }
}
