package dev.tessaline.server.exchange;

import dev.tessaline.server.client.RedisConnection;
import dev.tessaline.server.client.RedisSource;
import dev.tessaline.server.client.RedisTopology;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Copies the strings and hashes of a running Redis or Valkey. It changes nothing there, and can be repeated. */
public final class RedisImporter implements RedisKeyReader.Receiver {
    private static final Pattern DATABASE_LINE = Pattern.compile("(?m)^db(\\d+):keys=(\\d+)");

    private static final int MAX_WINDOW_BYTES = 4 << 20;

    /** A page of a scan and its pipelines took up to 370 KB in the source, beside the values. */
    private static final int MIN_FREE_BYTES = 1 << 20;

    private final ParallelPipelines writers;
    private final OutputStream skippedKeys;
    private final TransferProgress progress;
    private long invalidKeyCount;

    private RedisImporter(ParallelPipelines writers, OutputStream skippedKeys, TransferProgress progress) {
        this.writers = writers;
        this.skippedKeys = skippedKeys;
        this.progress = progress;
    }

    /** Writes a JSON line to {@code skippedKeys} for each key that it skips, and returns how many are strings or hashes. */
    public static long importKeys(
            RedisSource source, TransferSettings settings, OutputStream skippedKeys, TransferProgress progress)
            throws IOException, InterruptedException {
        RedisTopology topology = fetchTopology(source);
        ImportTimeFilter clusterTime = ImportTimeFilter.fetchFromCluster(settings, progress);
        try (ParallelPipelines writers = Importer.createWriters(settings, progress)) {
            var importer = new RedisImporter(writers, skippedKeys, progress);
            long evictedKeyCount = 0;
            for (String server : topology.servers()) {
                try (var connection = new RedisConnection(source, server)) {
                    evictedKeyCount -= fetchEvictedKeyCount(connection);
                    warnOfOtherDatabases(source, connection, progress);
                    new RedisKeyReader(connection, fetchWindowBytes(connection), clusterTime::getTimeMillis, importer)
                            .readKeys(source.keyPattern());
                    evictedKeyCount += fetchEvictedKeyCount(connection);
                }
            }
            writers.awaitCompletion();
            topology.checkUnchanged(fetchTopology(source));
            if (evictedKeyCount > 0) {
                throw new IOException(
                        "the source evicted %d keys meanwhile, which may not have been copied; raise its maxmemory"
                                .formatted(evictedKeyCount));
            }
            return importer.invalidKeyCount;
        }
    }

    private static RedisTopology fetchTopology(RedisSource source) throws IOException, InterruptedException {
        try (var seed = new RedisConnection(source, source.address())) {
            if (seed.executeTextCommand("INFO", "server").contains("tessaline_version:")) {
                throw new IOException("--source is a Tessaline cluster; use export and import, which keep event times");
            }
            return RedisTopology.fetchTopology(source, seed);
        }
    }

    /** Unread replies count toward the source's maxmemory, so a large window could make it evict keys. */
    private static long fetchWindowBytes(RedisConnection connection) throws IOException {
        Map<String, String> memory = connection.fetchInfo("memory");
        long maxBytes = Long.parseLong(memory.getOrDefault("maxmemory", "0"));
        if (maxBytes == 0 || "noeviction".equals(memory.get("maxmemory_policy"))) {
            return MAX_WINDOW_BYTES;
        }
        long freeBytes = maxBytes - Long.parseLong(memory.getOrDefault("used_memory", "0"));
        if (freeBytes < MIN_FREE_BYTES) {
            throw new IOException(
                    "%s is at its maxmemory of %d bytes, so reading it would make it evict keys; raise that by 16 MB, or set maxmemory-policy to noeviction"
                            .formatted(connection.getAddress(), maxBytes));
        }
        return Math.min(freeBytes / 4, MAX_WINDOW_BYTES);
    }

    private static long fetchEvictedKeyCount(RedisConnection connection) throws IOException {
        return Long.parseLong(connection.fetchInfo("stats").getOrDefault("evicted_keys", "0"));
    }

    private static void warnOfOtherDatabases(RedisSource source, RedisConnection connection, TransferProgress progress)
            throws IOException {
        for (MatchResult line : DATABASE_LINE
                .matcher(connection.executeTextCommand("INFO", "keyspace"))
                .results()
                .toList()) {
            if (Integer.parseInt(line.group(1)) != source.databaseIndex()) {
                progress.addWarning("database %s of %s has %s keys, which are not copied; see --source-db"
                        .formatted(line.group(1), connection.getAddress(), line.group(2)));
            }
        }
    }

    @Override
    public void acceptRecord(ExportedRecord record) throws IOException, InterruptedException {
        writers.submitCommand(record.toUndatedCommand(), OptionalLong.empty());
    }

    @Override
    public void acceptOtherType(byte[] key, String typeName) throws IOException {
        progress.countSkippedRecord("of type " + typeName);
        skippedKeys.write(JsonLineCodec.encodeSkippedKey(key, "its type is " + typeName));
    }

    @Override
    public void acceptOrphanKey(byte[] key, String server) throws IOException {
        progress.countSkippedRecord("outside the slots of their server");
        skippedKeys.write(JsonLineCodec.encodeSkippedKey(
                key, "this copy is on %s, which does not own its slot".formatted(server)));
    }

    @Override
    public void acceptInvalidKey(byte[] key, String reason) throws IOException {
        invalidKeyCount++;
        progress.countSkippedRecord("beyond a limit");
        skippedKeys.write(JsonLineCodec.encodeSkippedKey(key, reason));
    }
}
