package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import org.rocksdb.SstFileMetaData;

/** Every range tombstone with a sequence number above {@code startSequenceNumber} lies within {@code erasedRanges}. */
record RangeTombstones(long startSequenceNumber, RangeSet erasedRanges) {
    static final RangeTombstones UNKNOWN = new RangeTombstones(Long.MAX_VALUE, RangeSet.EMPTY);

    /** Precedes the tombstones of {@code ranges}, which get sequence numbers above {@code lastSequenceNumber}. */
    RangeTombstones withErasure(RangeSet ranges, long lastSequenceNumber) {
        return new RangeTombstones(Math.min(startSequenceNumber, lastSequenceNumber), erasedRanges.union(ranges));
    }

    /** Returns true only if no range tombstone of {@code file} overlaps {@code range}. */
    boolean rulesOutTombstone(SstFileMetaData file, TokenRange range) {
        return file.smallestSeqno() > startSequenceNumber
                && erasedRanges.intersect(RangeSet.of(range)).isEmpty();
    }
}
