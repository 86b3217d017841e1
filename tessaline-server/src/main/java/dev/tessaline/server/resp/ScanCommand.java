package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]} over the whole cluster. A cursor is the unsigned distance
 * of the next token from the start of the ring, so any node can continue a scan.
 */
final class ScanCommand {
    /** Redis uses 10, but here each page costs a round trip to two replicas and a seek on each. */
    private static final int DEFAULT_COUNT = 250;
    /** Matching takes up to pattern length times key length steps on the event loop. */
    private static final int MAX_PATTERN_BYTES = 256;

    private final Request request;
    private @Nullable GlobPattern pattern;
    private int recordCount = DEFAULT_COUNT;
    private boolean matchesStrings = true;

    private ScanCommand(Request request) {
        this.request = request;
    }

    static List<Command> getCommands() {
        return List.of(new Command("scan", -2, Command.Category.READ, request -> new ScanCommand(request).start()));
    }

    private void start() {
        long firstToken = parseCursor() ^ Long.MIN_VALUE;
        for (int index = 2; index < request.getArgumentCount(); index += 2) {
            parseOption(index);
        }
        // A scan reads every key, so it runs after the connection's earlier commands and before its later ones.
        KeyValueService service = request.getService();
        request.getConnection().setDispatchSuspended(true);
        request.getConnection()
                .runAfterEarlierRequests(() -> service.scan(
                        firstToken,
                        recordCount,
                        Callback.of(
                                page -> finish(formatPage(page)), cause -> finish(KeyAccess.getFailureReply(cause)))));
    }

    private long parseCursor() {
        try {
            return Long.parseUnsignedLong(request.getText(1));
        } catch (NumberFormatException _) {
            throw new CommandException("ERR invalid cursor");
        }
    }

    private void parseOption(int index) {
        switch (index + 1 < request.getArgumentCount() ? request.getKeyword(index) : "") {
            case "match" -> pattern = parsePattern(request.getBytes(index + 1));
            case "count" -> recordCount = Math.clamp(request.getLong(index + 1), 0, Integer.MAX_VALUE);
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

    private Reply formatPage(ScanPage page) {
        long nextCursor = page.isLast() ? 0 : (page.lastToken() + 1) ^ Long.MIN_VALUE;
        List<Reply> keys = page.keys().stream()
                .map(Key::getBytes)
                .filter(key -> matchesStrings && (pattern == null || pattern.matches(key)))
                .map(Reply::ofBytes)
                .toList();
        return Reply.ofArray(Reply.ofText(Long.toUnsignedString(nextCursor)), Reply.ofArray(keys));
    }

    private void finish(Reply reply) {
        request.completeIfFits(reply);
        request.getConnection().setDispatchSuspended(false);
    }
}
