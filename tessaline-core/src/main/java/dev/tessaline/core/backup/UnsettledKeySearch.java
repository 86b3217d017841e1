package dev.tessaline.core.backup;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.protocol.FingerprintProtocol;
import dev.tessaline.core.repair.protocol.FingerprintProtocol.Reply;
import dev.tessaline.core.repair.protocol.FingerprintProtocol.Request;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.protocol.ThrottledRequest;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of one page of the local copy whose records may not be settled. A replica also keeps a store that has
 * missed its votes, whose command may yet be refused. Confined to the control loop.
 *
 * <p>A record is settled by the rule of a client's read: the voters of two racks without a pending node hold it, and
 * neither has an open promise.
 */
final class UnsettledKeySearch {
    /** No further peer scans the page once at most this share of its keys remains, since reading those is cheaper. */
    private static final double MAX_READ_SHARE = 1.0 / 16;

    private final Context context;
    private final List<Candidate> candidates;
    private final @Nullable Key afterKey;
    private final Callback<List<Key>> callback;
    private String problem = "this node and another replica must both vote";

    /**
     * What the searches of one reader share.
     *
     * @param failedPeers those that are asked last
     */
    record Context(
            PullContext pull,
            NodeId localId,
            SharedRanges sharedRanges,
            Set<NodeId> failedPeers,
            BooleanSupplier open) {}

    private static final class Candidate {
        final RecordHeader header;

        /** The racks without a pending node whose voters hold the record, as a bit mask. */
        int rackMask;

        /** Whether a peer that forms a quorum with this node has answered for the key. */
        boolean compared;

        Candidate(RecordHeader header) {
            this.header = header;
        }

        boolean isSettled() {
            return Integer.bitCount(rackMask) >= 2 && !header.hasOpenPromise();
        }
    }

    /** {@code headers} are those that follow {@code afterKey}. {@code callback} gets the keys in their order. */
    UnsettledKeySearch(
            Context context, List<RecordHeader> headers, @Nullable Key afterKey, Callback<List<Key>> callback) {
        this.context = context;
        // A key without a record has had no value since the catch-up. Every replica has had a tombstone pending
        // erasure.
        this.candidates = headers.stream()
                .filter(header -> !header.isPlaceholder() && !header.version().isPendingErasure())
                .map(Candidate::new)
                .toList();
        this.afterKey = afterKey;
        this.callback = callback;
    }

    void start() {
        if (candidates.isEmpty() || !context.pull.localProcess().isActive(FeatureLevel.LEVEL_6)) {
            // The peers cannot be asked yet, so every record that has met a proposal is read.
            callback.onSuccess(findKeys(
                    candidate -> !candidate.header.extension().promise().isNone()));
            return;
        }
        RangeSet ranges = RangeSet.of(getRange());
        List<NodeId> peers = new ArrayList<>();
        context.sharedRanges.getRangesByPeer().forEach((peer, shared) -> {
            if (shared.intersects(ranges) && context.pull.peers().cluster().isUp(peer)) {
                peers.add(peer);
            }
        });
        Collections.shuffle(peers, context.pull.environment().random());
        peers.sort(Comparator.comparing(context.failedPeers::contains));
        askNextPeer(peers.iterator());
    }

    private void askNextPeer(Iterator<NodeId> peers) {
        List<Key> keys = findKeys(candidate -> !candidate.isSettled());
        if (keys.size() > MAX_READ_SHARE * candidates.size() && peers.hasNext() && context.open.getAsBoolean()) {
            askPeer(peers.next(), afterKey, 0, () -> askNextPeer(peers));
        } else if (findKeys(candidate -> !candidate.compared).size() > MAX_READ_SHARE * candidates.size()) {
            // Other replicas can still copy the range, which is far cheaper than reading each key.
            callback.onFailure(new RepairException("no quorum for range %s: %s".formatted(getRange(), problem)));
        } else {
            callback.onSuccess(keys);
        }
    }

    /** Compares the candidates from {@code startIndex} on, which follow {@code startKey}. */
    private void askPeer(NodeId peer, @Nullable Key startKey, int startIndex, Runnable onFinished) {
        if (startIndex == candidates.size() || !context.open.getAsBoolean()) {
            onFinished.run();
            return;
        }
        var range = new TokenRange(
                candidates.get(startIndex).header.key().getToken(), getRange().last());
        context.pull
                .peers()
                .call(
                        FingerprintProtocol.SCAN_FINGERPRINTS,
                        peer,
                        new ThrottledRequest<>(Priority.BACKGROUND, new Request(range, startKey)),
                        context.pull.settings().requestTimeout(),
                        (_, throttled) -> {
                            Reply reply = throttled.result();
                            if (reply == null) {
                                askPeer(peer, startKey, startIndex, onFinished);
                            } else {
                                askPeer(peer, reply.lastKey(), compareRecords(peer, reply, startIndex), onFinished);
                            }
                        },
                        failure -> {
                            context.failedPeers.add(peer);
                            problem = String.valueOf(failure.getMessage());
                            onFinished.run();
                        });
    }

    /** Returns the index of the first candidate that {@code reply} does not cover. */
    private int compareRecords(NodeId peer, Reply reply, int startIndex) {
        long[] fingerprints = reply.fingerprints().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        Key lastKey = reply.lastKey();
        Iterator<Interval<ReplicaState>> parts =
                splitAtLocalStates(reply.states()).iterator();
        Interval<ReplicaState> part = null;
        int rackMask = -1;
        int index = startIndex;
        for (; index < candidates.size(); index++) {
            Candidate candidate = candidates.get(index);
            Key key = candidate.header.key();
            if (lastKey != null && key.compareTo(lastKey) > 0) {
                break;
            }
            while ((part == null || part.range().last() < key.getToken()) && parts.hasNext()) {
                part = parts.next();
                rackMask = computeRackMask(peer, part);
            }
            if (part != null && part.range().contains(key.getToken()) && rackMask >= 0) {
                candidate.compared = true;
                if (Arrays.binarySearch(fingerprints, FingerprintProtocol.computeFingerprint(candidate.header)) >= 0) {
                    candidate.rackMask |= rackMask;
                }
            }
        }
        return index;
    }

    private List<Interval<ReplicaState>> splitAtLocalStates(List<Interval<ReplicaState>> peerStates) {
        return peerStates.stream()
                .flatMap(peerState ->
                        context.pull.copy().getPublishedRanges().getSnapshot().getIntervals(peerState.range()).stream()
                                .map(local -> new Interval<>(local.range(), peerState.value())))
                .toList();
    }

    /** Returns which racks hold a record that this node and {@code peer} have in {@code part}, or -1 if they form no quorum. */
    private int computeRackMask(NodeId peer, Interval<ReplicaState> part) {
        ReplicaState localState = context.pull
                .copy()
                .getPublishedRanges()
                .getSnapshot()
                .get(part.range().first());
        Member localMember = context.pull.peers().cluster().getMember(context.localId);
        Member peerMember = context.pull.peers().cluster().getMember(peer);
        if (localMember == null
                || peerMember == null
                || !QuorumCatchUp.isValidVote(localMember, localState, part.value())
                || !QuorumCatchUp.isValidVote(peerMember, part.value(), localState)) {
            return -1;
        }
        return computeRackBit(localMember, localState) | computeRackBit(peerMember, part.value());
    }

    /** A pending node may take the range over without the record. */
    private static int computeRackBit(Member voter, ReplicaState state) {
        return state.descriptor().getEntry(voter.rack()).pending() == null ? 1 << voter.rack() : 0;
    }

    private TokenRange getRange() {
        return new TokenRange(
                candidates.getFirst().header.key().getToken(),
                candidates.getLast().header.key().getToken());
    }

    private List<Key> findKeys(Predicate<Candidate> predicate) {
        return candidates.stream()
                .filter(predicate)
                .map(candidate -> candidate.header.key())
                .toList();
    }
}
