package dev.tessaline.core.replication.replica;

import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyReceiver;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.List;

/** The replica's side of scans, each of which stays within one range. Confined to one data loop. */
final class ScanServer {
    private final ReplicationContext context;
    private final RecordStore store;
    private final ReplyBuilder replies;

    ScanServer(ReplicationContext context, RecordStore store, ReplyBuilder replies) {
        this.context = context;
        this.store = store;
        this.replies = replies;
    }

    void serveScan(ReplicaRequest request, ReplyReceiver receiver) {
        new Scan(request, receiver).start();
    }

    private final class Scan extends ReplyBuilder.Attempt implements Callback<Page<RecordHeader>> {
        private final ReplicaRequest request;
        private final ReplyReceiver receiver;
        private final TokenRange range;

        Scan(ReplicaRequest request, ReplyReceiver receiver) {
            this.request = request;
            this.receiver = receiver;
            begin(request, context.ranges());
            range = new TokenRange(token, getLastTokenOfRange());
        }

        void start() {
            if (!state.acceptsQueries()) {
                reply(ReplyStatus.NOT_OWNER);
            } else if (context.loadFence().refusesReads(RangeSet.of(range))) {
                reply(ReplyStatus.NOT_RESTORED);
            } else {
                store.scanKeys(range, request.getRecordCount() + 1, this);
            }
        }

        /** A cursor is a token, so a reply never ends between two keys that share one. */
        @Override
        public void onSuccess(Page<RecordHeader> page) {
            List<RecordHeader> headers = page.items();
            int weight = headers.stream()
                    .mapToInt(header -> header.key().getScanWeight())
                    .sum();
            if (getLastTokenOfRange() < range.last()) {
                serveScan(request, receiver);
            } else if (page.complete()) {
                replyHeaders(range.last(), headers);
            } else if (headers.getLast().key().getToken() > range.first()) {
                long lastToken = headers.getLast().key().getToken() - 1;
                replyHeaders(
                        lastToken,
                        headers.stream()
                                .filter(header -> header.key().getToken() <= lastToken)
                                .toList());
            } else if (weight < ReplicaRequest.MAX_SCAN_RECORD_COUNT) {
                store.scanKeys(range, Math.min(2 * weight, ReplicaRequest.MAX_SCAN_RECORD_COUNT), this);
            } else {
                reply(ReplyStatus.STORAGE_FAILED);
            }
        }

        @Override
        public void onFailure(Exception cause) {
            reply(replies.countStorageFailure());
        }

        private long getLastTokenOfRange() {
            return context.ranges().getSnapshot().getInterval(token).range().last();
        }

        private void replyHeaders(long lastToken, List<RecordHeader> headers) {
            replies.getReply().setScanned(new Reply.ScannedRange(lastToken, headers));
            reply(ReplyStatus.SCANNED);
        }

        private void reply(ReplyStatus status) {
            replies.addReply(this, status, receiver);
            receiver.finishReplies(RequestKind.SCAN, ReplyReceiver.NO_POSITION);
        }
    }
}
