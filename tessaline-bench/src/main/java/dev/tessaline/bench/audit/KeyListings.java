package dev.tessaline.bench.audit;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Records a complete SCAN or an export as one read of each preloaded key, lasting as long as the whole listing. A
 * missing or resurrected key then fails the same search as any other read. Confined to one thread.
 */
final class KeyListings {
    private static final String FIRST_CURSOR = "0";

    private final Recording recording;
    private final Map<String, Long> listedDigests = new HashMap<>();
    private String cursor = FIRST_CURSOR;
    private long scanStartMicros;

    KeyListings(Recording recording) {
        this.recording = recording;
    }

    /** Fetches one page, and returns whether it completed a scan. After an IOException the same cursor is used again. */
    boolean continueScan(NodeAddress address) throws IOException {
        if (cursor.equals(FIRST_CURSOR)) {
            scanStartMicros = recording.getTimeMicros();
        }
        try (BlockingConnection connection = new BlockingConnection(address)) {
            connection.writeCommand(
                    "SCAN", List.of(cursor, "COUNT", ThreadLocalRandom.current().nextInt(1, 2000)));
            if (!(connection.readReply() instanceof List<?> page)) {
                throw new IOException("%s refused SCAN %s".formatted(address, cursor));
            }
            cursor = new String((byte[]) page.getFirst(), StandardCharsets.UTF_8);
            for (Object key : (List<?>) page.getLast()) {
                addKey("SCAN", new String((byte[]) key, StandardCharsets.UTF_8), Access.PRESENT);
            }
        }
        if (cursor.equals(FIRST_CURSOR)) {
            recordListing("SCAN", scanStartMicros);
        }
        return cursor.equals(FIRST_CURSOR);
    }

    void recordExport(Path file, long startMicros) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            lines.forEach(line -> {
                JsonObject fields = JsonParser.parseString(line).getAsJsonObject();
                if (fields.has("hash")) {
                    addKey("export", fields.get("key").getAsString(), Access.PRESENT);
                    return;
                }
                byte[] value = fields.has("value")
                        ? fields.get("value").getAsString().getBytes(StandardCharsets.UTF_8)
                        : Base64.getDecoder().decode(fields.get("value_base64").getAsString());
                addKey("export", fields.get("key").getAsString(), Access.computeDigest(value));
            });
        }
        recordListing("export", startMicros);
    }

    private void addKey(String command, String key, long digest) {
        if (listedDigests.put(key, digest) != null) {
            recording.addViolation("%s returned the key %s twice".formatted(command, key));
        }
    }

    private void recordListing(String command, long startMicros) {
        long endMicros = recording.getTimeMicros();
        long pipelineId = recording.createId();
        for (String key : CommandMix.PRELOADED_KEYS) {
            Access read = Access.createRead(key, listedDigests.getOrDefault(key, Access.ABSENT));
            recording.addCall(new Call(read, command, "any", pipelineId, startMicros, endMicros, Call.OK));
        }
        listedDigests.clear();
    }
}
