package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.connection.Command;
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
final class ScanCommand extends ServiceCall<ScanPage> {
    /** Redis uses 10, but here each page costs a round trip to two replicas and a seek on each. */
    private static final int DEFAULT_COUNT = 250;
    /** The most heap that one unit of COUNT takes in a replica's reply: its key bytes and the rest of a header. */
    private static final int BYTES_PER_RECORD = Key.BYTES_PER_SCAN_WEIGHT + 128;
    /** Matching takes one step per key byte for every 64 bytes of the pattern. */
    private static final int MAX_PATTERN_BYTES = 256;

    private static final int MIN_PAGE_COST_BYTES = 256 << 10;

    private @Nullable GlobPattern pattern;
    private TokenRange range = TokenRange.ALL;
    private int recordCount = DEFAULT_COUNT;
    private boolean matchesStrings = true;

    private ScanCommand(Request request) {
        super(request);
    }

    static List<Command> getCommands() {
        return List.of(new Command("scan", -2, Command.Category.READ, request -> new ScanCommand(request).start()));
    }

    private void start() {
        long firstToken = parseCursor() ^ Long.MIN_VALUE;
        for (int index = 2; index < request.getArgumentCount(); index += 2) {
            parseOption(index);
        }
        TokenRange patternRange = pattern == null ? TokenRange.ALL : pattern.getTokenRange();
        if (firstToken > patternRange.last()) {
            request.complete(formatPage(0, List.of()));
            return;
        }
        range = new TokenRange(Math.max(firstToken, patternRange.first()), patternRange.last());
        // A scan reads every key, so it runs after the connection's earlier commands and before its later ones.
        request.getConnection().suspendDispatchUntilComplete(request);
        request.getConnection().getAdmission().addCommand(this);
    }

    @Override
    protected boolean isAfterEarlierOperations(KeyValueService service) {
        return true;
    }

    /** Every page counts as large, because it takes a seek on two replicas, and commands on keys should not wait behind it. */
    @Override
    protected int estimateTransferBytes() {
        return Math.max(MIN_PAGE_COST_BYTES, recordCount * BYTES_PER_RECORD);
    }

    /** The coordinator holds the replies of two replicas. */
    @Override
    protected int estimateResultBytes() {
        return 2 * recordCount * BYTES_PER_RECORD;
    }

    @Override
    protected long getFirstToken() {
        return range.first();
    }

    @Override
    protected void startCall(KeyValueService service) {
        service.scan(range, recordCount, this);
    }

    private long parseCursor() {
        try {
            return Long.parseUnsignedLong(new String(request.getBytes(1), StandardCharsets.ISO_8859_1));
        } catch (NumberFormatException _) {
            throw new CommandException("ERR invalid cursor");
        }
    }

    private void parseOption(int index) {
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

    @Override
    protected Reply formatResult(ScanPage page) {
        long nextCursor = page.isLast(range) ? 0 : (page.lastToken() + 1) ^ Long.MIN_VALUE;
        List<Reply> keys = page.keys().stream()
                .map(Key::getBytes)
                .filter(key -> matchesStrings && (pattern == null || pattern.matches(key)))
                .map(Reply::ofBytes)
                .toList();
        return formatPage(nextCursor, keys);
    }

    private static Reply formatPage(long nextCursor, List<Reply> keys) {
        return Reply.ofArray(Reply.ofText(Long.toUnsignedString(nextCursor)), Reply.ofArray(keys));
    }
}
