package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.Reply;
import dev.tessaline.core.replication.protocol.ReplyStatus;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.replication.quorum.ReplySet;
import dev.tessaline.core.replication.round.Round;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.replication.routing.Peer;
import dev.tessaline.core.replication.routing.Route;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists one page of keys, range by range. Confined to one data loop.
 *
 * <p>Each range is read from a query quorum, exactly as a single key is, so a move of the range cannot hide a key. The
 * cursor is a token, which means the same on every node before and after any move. A key on which the two owners
 * disagree, that has an open promise, whose value has expired, or that a pending node may lack, is decided by an ordinary read. Records are counted by {@link
 * Key#getScanWeight}, here and at the replicas, which bounds a page in bytes.
 */
final class ScanOperation {
    /** A page ends early after this time, so that a sparse ring with many ranges does not delay the reply. */
    private static final long PAGE_DURATION_NANOS = Duration.ofMillis(100).toNanos();

    private final RoundTable rounds;
    private final ClusterClock clusterClock;
    private final KeyValueService service;
    private final TokenRange range;
    private final long startNanos;
    private final ClientCall<ScanPage> call;
    private final List<Key> keys = new ArrayList<>();
    private final Set<Key> hashKeys = new HashSet<>();
    private final List<Key> undecidedKeys = new ArrayList<>();
    private int remainingRecordCount;

    private Cancellable deadlineTimer = () -> {};
    private boolean failed;

    ScanOperation(
            RoundTable rounds,
            ClusterClock clusterClock,
            KeyValueService service,
            TokenRange range,
            ClientCall<ScanPage> call) {
        this.rounds = rounds;
        this.clusterClock = clusterClock;
        this.service = service;
        this.range = range;
        this.startNanos = rounds.getTimeNanos();
        this.call = call;
    }

    void start(int recordCount) {
        remainingRecordCount = Math.clamp(recordCount, 1, ReplicaRequest.MAX_SCAN_RECORD_COUNT);
        // One timer bounds the page, because its rounds and reads start at different times.
        deadlineTimer = rounds.getLoop()
                .schedule(Duration.ofNanos(Math.max(0, call.getDeadlineNanos() - startNanos)), this::reportTimeout);
        scanRange(range.first());
    }

    private void scanRange(long firstToken) {
        new ScanRound().start(firstToken);
    }

    private void mergeReplies(
            Reply.ScannedRange first, Reply.ScannedRange second, boolean hasPendingNode, TimeBounds now) {
        long lastToken = Math.min(range.last(), Math.min(first.lastToken(), second.lastToken()));
        Map<Key, List<RecordHeader>> copiesByKey = Stream.concat(first.headers().stream(), second.headers().stream())
                .filter(header -> header.key().getToken() <= lastToken)
                .collect(Collectors.groupingBy(RecordHeader::key, LinkedHashMap::new, Collectors.toList()));
        copiesByKey.forEach((key, copies) -> classifyKey(key, copies, hasPendingNode, now));
        remainingRecordCount -=
                copiesByKey.keySet().stream().mapToInt(Key::getScanWeight).sum();
        if (lastToken != range.last()
                && remainingRecordCount > 0
                && rounds.getTimeNanos() - startNanos < PAGE_DURATION_NANOS) {
            scanRange(lastToken + 1);
        } else {
            readUndecidedKeys(lastToken);
        }
    }

    /** Headers decide a key only where a read would need no write-back. All replicas have had a tombstone that is pending erasure. */
    private void classifyKey(Key key, List<RecordHeader> copies, boolean hasPendingNode, TimeBounds now) {
        boolean openPromise = copies.stream().anyMatch(RecordHeader::hasOpenPromise);
        if (ReservationKeys.isReservationKey(key)
                || (!openPromise
                        && copies.stream().allMatch(copy -> copy.version().isPendingErasure()))) {
            return;
        }
        RecordHeader header = copies.getFirst();
        boolean storedByQuorum = copies.size() == 2
                && !openPromise
                && !hasPendingNode
                && !header.supersedes(copies.getLast())
                && !copies.getLast().supersedes(header);
        if (!storedByQuorum || (!header.tombstone() && Expiry.mayBeExpired(header.expiresAtMillis(), now))) {
            undecidedKeys.add(key);
        } else if (!header.tombstone()) {
            keys.add(key);
            if (header.isHash()) {
                hashKeys.add(key);
            }
        }
    }

    private void readUndecidedKeys(long lastToken) {

        new UndecidedKeyReader(
                        service,
                        call,
                        rounds::getTimeNanos,
                        rounds.getLoop(),
                        Callback.of(this::finishPage, this::reportFailure))
                .start(undecidedKeys, lastToken);
    }

    /** {@code decided} has the undecided keys that have a value, and may end before the scanned ranges do. */
    private void finishPage(ScanPage decided) {
        if (!failed) {
            deadlineTimer.cancel();
            List<Key> pageKeys = Stream.concat(keys.stream(), decided.keys().stream())
                    .filter(key -> key.getToken() <= decided.lastToken())
                    .sorted()
                    .toList();
            hashKeys.addAll(decided.hashKeys());
            call.onSuccess(new ScanPage(pageKeys, hashKeys, decided.lastToken()));
        }
    }

    private void reportTimeout() {
        reportFailure(new RequestException(RequestException.Kind.NOQUORUM));
    }

    private void reportFailure(Exception cause) {
        if (!failed) {
            failed = true;
            deadlineTimer.cancel();
            call.onFailure(cause);
        }
    }

    private final class ScanRound extends Round {
        private final Map<Integer, Reply.ScannedRange> rangesByReplyIndex = new HashMap<>();

        ScanRound() {
            super(rounds, new ReplicaRequest(RequestKind.SCAN, new RecordBuffer()));
        }

        void start(long firstToken) {
            request.prepareScan(firstToken, remainingRecordCount);
            begin(call.getDeadlineNanos());
            Route route = router.guessRoute(firstToken);
            Peer spare = router.chooseSpareOwner(route, firstToken, true);
            Stream.of(route.owners()).filter(owner -> !owner.equals(spare)).forEach(owner -> askPeer(owner, false));
        }

        @Override
        protected boolean acceptReply(Reply reply, int index) {
            if (reply.getStatus() != ReplyStatus.SCANNED || reply.getScanned().lastToken() < request.getToken()) {
                return !reply.getStatus().isSuccess();
            }
            rangesByReplyIndex.put(index, reply.getScanned());
            return true;
        }

        @Override
        protected boolean evaluateReplies(ReplySet replySet) {
            ReplySet.QueryQuorum quorum = replySet.getQueryQuorum();
            if (quorum != null && hasLeaseExpired()) {
                finish();
                scanRange(request.getToken());
            } else if (quorum != null) {
                finish();
                mergeReplies(
                        Objects.requireNonNull(rangesByReplyIndex.get(quorum.firstIndex())),
                        Objects.requireNonNull(rangesByReplyIndex.get(quorum.secondIndex())),
                        quorum.hasPendingNode(),
                        clusterClock.getTimeAfter(getPeerTimeMillis()));
            } else if (replySet.isAwaitingRestore()) {
                finish();
                reportFailure(RequestException.createNotRestoredError());
            } else {
                return false;
            }
            return true;
        }

        @Override
        protected void askDeferredNodes(@Nullable Reply reply) {}

        @Override
        protected void handleTimeout() {
            reportTimeout();
        }
    }
}
