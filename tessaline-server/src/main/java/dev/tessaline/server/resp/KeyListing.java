package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import java.util.ArrayList;
import java.util.List;

/** One KEYS: a whole scan of a few pages, or an error. It never answers with a part. Confined to one data loop. */
final class KeyListing implements ClientCall<ScanPage> {
    static final int MAX_REPLY_BYTES = 2 << 20;
    private static final int MAX_PAGE_COUNT = 25;

    private final KeyValueService service;
    private final GlobPattern pattern;
    private final ClientCall<Reply> call;
    private final TokenRange range;
    private final List<Reply> keys = new ArrayList<>();
    private long replyBytes;
    private int pageCount;

    KeyListing(KeyValueService service, GlobPattern pattern, ClientCall<Reply> call) {
        this.service = service;
        this.pattern = pattern;
        this.call = call;
        this.range = pattern.getTokenRange();
    }

    void start() {
        service.scan(range, ReplicaRequest.MAX_SCAN_RECORD_COUNT, this);
    }

    @Override
    public void onSuccess(ScanPage page) {
        for (Key key : page.keys()) {
            if (pattern.matches(key.getBytes())) {
                keys.add(Reply.ofBytes(key.getBytes()));
                replyBytes += ReplyEncoder.getMaxSizeBytes(keys.getLast());
            }
        }
        if (replyBytes > MAX_REPLY_BYTES || (++pageCount == MAX_PAGE_COUNT && !page.isLast(range))) {
            call.onSuccess(Reply.ofError(
                    "ERR KEYS examines at most %d records and returns at most %d bytes; use SCAN, or a pattern with a hash tag"
                            .formatted(MAX_PAGE_COUNT * ReplicaRequest.MAX_SCAN_RECORD_COUNT, MAX_REPLY_BYTES)));
        } else if (page.isLast(range)) {
            call.onSuccess(Reply.ofArray(keys));
        } else {
            service.scan(
                    new TokenRange(page.lastToken() + 1, range.last()), ReplicaRequest.MAX_SCAN_RECORD_COUNT, this);
        }
    }

    @Override
    public void onFailure(Exception cause) {
        call.onFailure(cause);
    }

    @Override
    public long getDeadlineNanos() {
        return call.getDeadlineNanos();
    }

    @Override
    public int getMaxReadBytes() {
        return call.getMaxReadBytes();
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        call.reserveReadBytes(valueBytes, completion);
    }
}
