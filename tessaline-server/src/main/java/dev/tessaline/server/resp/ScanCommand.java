package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.KeyCommand.Aggregation;
import dev.tessaline.server.resp.connection.KeyCommand.Effect;
import dev.tessaline.server.resp.connection.KeyOperation;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServiceCall;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]} over the whole cluster. A cursor is the unsigned distance
 * of the next token from the start of the ring, so any node can continue a scan. A pattern that implies a hash slot
 * restricts the scan to that slot.
 */
final class ScanCommand {
    /** Redis uses 10, but here each page costs a round trip to two replicas and a seek on each. */
    private static final int DEFAULT_COUNT = 250;
    /** The most heap that one unit of COUNT takes in a replica's reply: its key bytes and the rest of a header. */
    private static final int BYTES_PER_RECORD = Key.BYTES_PER_SCAN_WEIGHT + 128;
    /** Matching takes one step per key byte for every 64 bytes of the pattern. */
    private static final int MAX_PATTERN_BYTES = 256;

    private static final int MIN_PAGE_COST_BYTES = 256 << 10;

    private @Nullable GlobPattern pattern;
    private int recordCount = DEFAULT_COUNT;
    private boolean matchesStrings = true;

    private ScanCommand() {}

    static List<KeyCommand> getCommands() {
        return List.of(new KeyCommand(
                "scan",
                -2,
                Effect.READ,
                KeyLayout.NONE,
                Aggregation.LAST,
                (request, _, operation) -> new ScanCommand().prepareOperation(request, operation)));
    }

    private ReplyFormat prepareOperation(Request request, KeyOperation operation) {
        long firstToken = parseCursor(request) ^ Long.MIN_VALUE;
        for (int index = 2; index < request.getArgumentCount(); index += 2) {
            parseOption(request, index);
        }
        TokenRange patternRange = pattern == null ? TokenRange.ALL : pattern.getTokenRange();
        boolean exhausted = firstToken > patternRange.last();
        var range =
                new TokenRange(Math.clamp(firstToken, patternRange.first(), patternRange.last()), patternRange.last());
        ServiceCall.Starter<ScanPage> starter = exhausted
                ? (_, _, call) -> call.onSuccess(new ScanPage(List.of(), range.last()))
                : (service, _, call) -> service.scan(range, recordCount, call);
        operation.getRecord().setKey(new Key(range.first(), new byte[0]));
        // Every page counts as large, because it takes a seek on two replicas, and commands on keys should not wait
        // behind it. The coordinator holds the replies of both.
        int pageBytes = recordCount * BYTES_PER_RECORD;
        return operation.prepareCall(new ServiceCall<>(
                starter, page -> formatPage(page, range), Math.max(MIN_PAGE_COST_BYTES, pageBytes), 2 * pageBytes));
    }

    private static long parseCursor(Request request) {
        try {
            return Long.parseUnsignedLong(new String(request.getBytes(1), StandardCharsets.ISO_8859_1));
        } catch (NumberFormatException _) {
            throw new CommandException("ERR invalid cursor");
        }
    }

    private void parseOption(Request request, int index) {
        switch (index + 1 < request.getArgumentCount() ? request.getKeyword(index) : "") {
            case "match" -> pattern = parsePattern(request.getBytes(index + 1));
            case "count" ->
                recordCount = Math.clamp(request.getLong(index + 1), 0, ReplicaRequest.MAX_SCAN_RECORD_COUNT);
            case "type" -> matchesStrings = request.getKeyword(index + 1).equals("string");
            default -> throw CommandException.createSyntaxError();
        }
        if (recordCount < 1) {
            throw CommandException.createSyntaxError();
        }
    }

    private static GlobPattern parsePattern(byte[] bytes) {
        if (bytes.length > MAX_PATTERN_BYTES) {
            throw new CommandException(
                    "ERR pattern must be at most %d bytes, got %d".formatted(MAX_PATTERN_BYTES, bytes.length));
        }
        return new GlobPattern(bytes);
    }

    private Reply formatPage(ScanPage page, TokenRange range) {
        long nextCursor = page.isLast(range) ? 0 : (page.lastToken() + 1) ^ Long.MIN_VALUE;
        List<Reply> keys = page.keys().stream()
                .map(Key::getBytes)
                .filter(key -> matchesStrings && (pattern == null || pattern.matches(key)))
                .map(Reply::ofBytes)
                .toList();
        return Reply.ofArray(Reply.ofText(Long.toUnsignedString(nextCursor)), Reply.ofArray(keys));
    }
}
