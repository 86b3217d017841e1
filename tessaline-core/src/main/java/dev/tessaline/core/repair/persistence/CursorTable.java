package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.PeerCursors;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * How far this node has followed the change log of each peer.
 *
 * <p>Invariant: for each record that the peer holds in a segment's ranges and wrote at or before the segment's cursor,
 * this node durably holds that record or a later one, unless a purge covers it. Merging the changes after the cursor
 * therefore equals merging a whole snapshot. A rollback of this node's disk rolls the cursors back with the records,
 * and a rollback of the peer's disk makes the peer refuse the cursor.
 */
public final class CursorTable {
    private static final String KEY_PREFIX = "repair/v1/cursors/";

    private final MetadataStore metadata;
    private final Map<NodeId, List<RangeCursor>> segmentsByPeer = new TreeMap<>();
    private final DirtyKeys<NodeId> dirtyPeers = new DirtyKeys<>();

    public CursorTable(MetadataStore metadata) {
        this.metadata = metadata;
        for (byte[] entry : metadata.load(KEY_PREFIX).values()) {
            PeerCursors cursors = PeerCursors.decode(new WireReader(entry));
            segmentsByPeer.put(cursors.peer(), cursors.segments());
        }
    }

    /** Returns the disjoint segments of {@code peer}, clipped to {@code ranges}. */
    public List<RangeCursor> getSegments(NodeId peer, RangeSet ranges) {
        List<RangeCursor> clipped = new ArrayList<>();
        for (RangeCursor segment : segmentsByPeer.getOrDefault(peer, List.of())) {
            RangeSet overlap = segment.ranges().intersect(ranges);
            if (!overlap.isEmpty()) {
                clipped.add(new RangeCursor(overlap, segment.cursor()));
            }
        }
        return clipped;
    }

    /** Returns the part of {@code ranges} that has no cursor for {@code peer}. */
    public RangeSet findUncoveredRanges(NodeId peer, RangeSet ranges) {
        RangeSet uncovered = ranges;
        for (RangeCursor segment : segmentsByPeer.getOrDefault(peer, List.of())) {
            uncovered = uncovered.subtract(segment.ranges());
        }
        return uncovered;
    }

    /** Returns the ranges that have a cursor for any peer. */
    public RangeSet getCoveredRanges() {
        return RangeSet.of(segmentsByPeer.values().stream()
                .flatMap(List::stream)
                .flatMap(segment -> segment.ranges().getRanges().stream())
                .toList());
    }

    public void putCursor(NodeId peer, RangeSet ranges, ChangeCursor cursor) {
        List<RangeCursor> segments = new ArrayList<>();
        RangeSet rangesAtCursor = ranges;
        for (RangeCursor other : getSegments(peer, ranges.complement())) {
            if (other.cursor().equals(cursor)) {
                rangesAtCursor = rangesAtCursor.union(other.ranges());
            } else {
                segments.add(other);
            }
        }
        segments.add(new RangeCursor(rangesAtCursor, cursor));
        replaceSegments(peer, segments);
    }

    /** Gives all of {@code ranges} the lowest of their cursors, if those are comparable, so that one poll covers them. */
    public void coalesceSegments(NodeId peer, RangeSet ranges) {
        List<RangeCursor> segments = getSegments(peer, ranges);
        if (segments.size() > 1
                && segments.stream()
                                .map(segment -> segment.cursor().epochId())
                                .distinct()
                                .count()
                        == 1) {
            putCursor(
                    peer,
                    ranges.subtract(findUncoveredRanges(peer, ranges)),
                    segments.stream()
                            .map(RangeCursor::cursor)
                            .min(Comparator.comparingLong(ChangeCursor::position))
                            .orElseThrow());
        }
    }

    /**
     * Takes over the cursors that a source had before this node merged its whole copy of {@code ranges}. The source held
     * what those cursors cover, so this node does too.
     */
    public void inheritCursors(List<PeerCursors> sourceCursors, RangeSet ranges) {
        for (PeerCursors cursors : sourceCursors) {
            for (RangeCursor segment : cursors.segments()) {
                RangeSet inherited =
                        findUncoveredRanges(cursors.peer(), segment.ranges().intersect(ranges));
                if (!inherited.isEmpty()) {
                    putCursor(cursors.peer(), inherited, segment.cursor());
                }
            }
        }
    }

    public void removeCursors(NodeId peer, RangeSet ranges) {
        replaceSegments(peer, getSegments(peer, ranges.complement()));
    }

    /** Removes from each segment what {@code selector} returns for its peer and ranges. */
    public void removeCursorsOfAllPeers(BiFunction<NodeId, RangeSet, RangeSet> selector) {
        new TreeMap<>(segmentsByPeer).forEach((peer, segments) -> {
            for (RangeCursor segment : segments) {
                RangeSet removed = selector.apply(peer, segment.ranges());
                if (!removed.isEmpty()) {
                    removeCursors(peer, removed);
                }
            }
        });
    }

    /** Completes once every earlier change is durable. */
    public void save(Completion onDurable) {
        dirtyPeers.save(metadata, this::addPeer, onDurable);
    }

    private void replaceSegments(NodeId peer, List<RangeCursor> segments) {
        List<RangeCursor> previous =
                segments.isEmpty() ? segmentsByPeer.remove(peer) : segmentsByPeer.put(peer, segments);
        if (!segments.equals(previous == null ? List.of() : previous)) {
            dirtyPeers.add(peer);
        }
    }

    private void addPeer(MetadataBatch batch, NodeId peer) {
        List<RangeCursor> segments = segmentsByPeer.get(peer);
        if (segments == null) {
            batch.delete(KEY_PREFIX + peer);
        } else {
            batch.put(KEY_PREFIX + peer, new PeerCursors(peer, segments));
        }
    }
}
