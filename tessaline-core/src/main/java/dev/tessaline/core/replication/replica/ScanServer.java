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
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The replica's side of scans, each of which stays within one range. Confined to one data loop.
 *
 * <p>A backlog must shrink the work per scan, or it would last: coordinators repeat a scan that is only slow, and clients repeat one
 * that has timed out. So a repetition of a pending scan is ignored, a page shrinks with the time that its scan has waited, and after
 * the request timeout the scan is dropped.
 */
final class ScanServer {
    private static final int MAX_RUNNING_COUNT = 4;

    /** A page has shrunk to its minimum after a wait of this fraction of the request timeout. */
    private static final int SHRINK_TIME_DIVISOR = 4;

    /** The seeks of a smaller page would cost far more than its records. */
    private static final int MIN_RECORD_COUNT = 64;

    private record ScanId(long processId, long roundId, long token) {}

    private record Job(ScanId id, ReplicaRequest request, ReplyReceiver receiver, long arrivalNanos) {}

    private final ReplicationContext context;
    private final RecordStore store;
    private final ReplyBuilder replies;
    private final Clock clock;
    private final Queue<Job> waitingJobs = new ArrayDeque<>();

    /** The waiting and the running scans. */
    private final Set<ScanId> pendingIds = new HashSet<>();

    private int runningCount;

    ScanServer(ReplicationContext context, Clock clock, RecordStore store, ReplyBuilder replies) {
        this.context = context;
        this.clock = clock;
        this.store = store;
        this.replies = replies;
    }

    /** {@code processId} is that of the coordinator. */
    void serveScan(long processId, ReplicaRequest request, ReplyReceiver receiver) {
        var id = new ScanId(processId, request.getRoundId(), request.getToken());
        if (pendingIds.add(id)) {
            waitingJobs.add(new Job(id, request, receiver, clock.getTimeNanos()));
        }
        startScans();
    }

    private void startScans() {
        while (!waitingJobs.isEmpty()) {
            if (getUsedTimeoutFraction(waitingJobs.element()) >= 1) {
                pendingIds.remove(waitingJobs.remove().id());
            } else if (runningCount < MAX_RUNNING_COUNT) {
                runningCount++;
                new Scan(waitingJobs.remove()).start();
            } else {
                return;
            }
        }
    }

    private int chooseRecordCount(Job job) {
        double fraction = 1 - SHRINK_TIME_DIVISOR * getUsedTimeoutFraction(job);
        int maxCount = (int) Math.max(MIN_RECORD_COUNT, Math.round(fraction * ReplicaRequest.MAX_SCAN_RECORD_COUNT));
        return Math.min(job.request().getRecordCount(), maxCount);
    }

    private double getUsedTimeoutFraction(Job job) {
        return (double) (clock.getTimeNanos() - job.arrivalNanos())
                / context.settings().requestTimeout().toNanos();
    }

    private final class Scan extends ReplyBuilder.Attempt implements Callback<Page<RecordHeader>> {
        private final Job job;
        private final TokenRange range;

        Scan(Job job) {
            this.job = job;
            begin(job.request(), context.ranges());
            range = new TokenRange(token, getLastTokenOfRange());
        }

        void start() {
            if (!state.acceptsQueries()) {
                reply(ReplyStatus.NOT_OWNER);
            } else if (context.loadFence().refusesReads(RangeSet.of(range))) {
                reply(ReplyStatus.NOT_RESTORED);
            } else {
                store.scanKeys(range, chooseRecordCount(job) + 1, this);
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
                new Scan(job).start();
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
            startScans();
        }

        @Override
        public void onFailure(Exception cause) {
            reply(replies.countStorageFailure());
            startScans();
        }

        private long getLastTokenOfRange() {
            return context.ranges().getSnapshot().getInterval(token).range().last();
        }

        private void replyHeaders(long lastToken, List<RecordHeader> headers) {
            replies.getReply().setScanned(new Reply.ScannedRange(lastToken, headers));
            reply(ReplyStatus.SCANNED);
        }

        private void reply(ReplyStatus status) {
            runningCount--;
            pendingIds.remove(job.id());
            replies.addReply(this, status, job.receiver());
            job.receiver().finishReplies(RequestKind.SCAN, ReplyReceiver.NO_POSITION);
        }
    }
}
