package dev.tessaline.server.resp;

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
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;

/**
 * {@code SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]} and {@code KEYS pattern} over the whole cluster.
 * A pattern that implies a hash slot
 * restricts the scan to that slot.
 */
final class ScanCommand {
    /** The most heap that one unit of COUNT takes in a replica's reply: its key bytes and the rest of a header. */
    private static final int BYTES_PER_RECORD = Key.BYTES_PER_SCAN_WEIGHT + 128;

    private static final int MIN_PAGE_COST_BYTES = 256 << 10;

    private ScanCommand() {}

    static List<KeyCommand> getCommands() {
        return List.of(
                new KeyCommand("scan", -2, Effect.READ, KeyLayout.NONE, Aggregation.LAST, ScanCommand::parseScan),
                new KeyCommand("keys", 2, Effect.READ, KeyLayout.NONE, Aggregation.LAST, ScanCommand::parseKeys));
    }

    private static ReplyFormat parseScan(Request request, int keyIndex, KeyOperation operation) {
        ScanOptions options = ScanOptions.parseOptions(request, 1, true);
        GlobPattern pattern = options.pattern();
        TokenRange range = pattern == null ? TokenRange.ALL : pattern.getTokenRange();
        long likelyToken = ScanCursor.selectForm(options.cursor(), true).toToken(options.cursor());
        return prepareCall(
                operation,
                Math.clamp(likelyToken, range.first(), range.last()),
                options.recordCount(),
                0,
                (service, _, call) -> new PageListing(service, options, range, call).start());
    }

    private static ReplyFormat parseKeys(Request request, int keyIndex, KeyOperation operation) {
        GlobPattern pattern = ScanOptions.parsePattern(request.getBytes(1));
        return prepareCall(
                operation,
                pattern.getTokenRange().first(),
                ReplicaRequest.MAX_SCAN_RECORD_COUNT,
                KeyListing.MAX_REPLY_BYTES,
                (service, _, call) -> new KeyListing(service, pattern, call).start());
    }

    private static ReplyFormat prepareCall(
            KeyOperation operation,
            long firstToken,
            int recordCount,
            int retainedBytes,
            ServiceCall.Starter<Reply> starter) {
        operation.getRecord().setKey(new Key(firstToken, new byte[0]));
        // Every page counts as large, because it takes a seek on two replicas, and commands on keys should not wait
        // behind it. The coordinator holds the replies of both.
        int pageBytes = recordCount * BYTES_PER_RECORD;
        return operation.prepareCall(new ServiceCall<>(
                starter, reply -> reply, Math.max(MIN_PAGE_COST_BYTES, pageBytes), 2 * pageBytes + retainedBytes));
    }
}
