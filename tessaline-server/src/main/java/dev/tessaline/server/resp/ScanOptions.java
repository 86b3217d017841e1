package dev.tessaline.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of SCAN and HSCAN: {@code cursor [MATCH pattern] [COUNT count] [TYPE type]}.
 *
 * @param typeName in lower case, or null for keys of any type
 */
record ScanOptions(
        long cursor,
        @Nullable GlobPattern pattern,
        int recordCount,
        @Nullable String typeName) {
    /** Redis uses 10, but here each page costs a round trip to two replicas and a seek on each. */
    private static final int DEFAULT_COUNT = 250;
    /** Matching takes one step per key byte for every 64 bytes of the pattern. */
    private static final int MAX_PATTERN_BYTES = 256;

    static ScanOptions parseOptions(Request request, int cursorIndex, boolean acceptsType) {
        long cursor = parseCursor(request.getBytes(cursorIndex));
        GlobPattern pattern = null;
        int recordCount = DEFAULT_COUNT;
        String typeName = null;
        for (int index = cursorIndex + 1; index < request.getArgumentCount(); index += 2) {
            switch (index + 1 < request.getArgumentCount() ? request.getKeyword(index) : "") {
                case "match" -> pattern = parsePattern(request.getBytes(index + 1));
                case "count" ->
                    recordCount = Math.clamp(request.getLong(index + 1), 0, ReplicaRequest.MAX_SCAN_RECORD_COUNT);
                case "type" -> typeName = request.getKeyword(index + 1);
                default -> throw CommandException.createSyntaxError();
            }
            if (recordCount < 1 || (typeName != null && !acceptsType)) {
                throw CommandException.createSyntaxError();
            }
        }
        return new ScanOptions(cursor, pattern, recordCount, typeName);
    }

    static GlobPattern parsePattern(byte[] bytes) {
        if (bytes.length > MAX_PATTERN_BYTES) {
            throw new CommandException(
                    "ERR pattern must be at most %d bytes, got %d".formatted(MAX_PATTERN_BYTES, bytes.length));
        }
        return new GlobPattern(bytes);
    }

    boolean matchesName(byte[] name) {
        return pattern == null || pattern.matches(name);
    }

    boolean matchesType(boolean hash) {
        return typeName == null || typeName.equals(hash ? "hash" : "string");
    }

    private static long parseCursor(byte[] text) {
        try {
            return Long.parseUnsignedLong(new String(text, ISO_8859_1));
        } catch (NumberFormatException _) {
            throw new CommandException("ERR invalid cursor");
        }
    }
}
