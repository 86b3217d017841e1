package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.storage.memory.TokenHash;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bloom filters of the tokens in the tables, one per segment of the ring. Without them, the lookup of a new key probes a filter
 * in each of some thirty files. A segment has a filter only once such lookups have cost about as much as the scan that builds it,
 * and gets a new one by the same rule when erased keys have filled it. See journal/purge-rate.md. Thread-safe.
 *
 * <p>A second instance covers only the promise rows, so that a blind write of another key need not look for a promise.
 *
 * <p>Invariant: a filter has the token of every row whose key the log no longer holds. The writer adds a token after its row, to
 * the filter under construction too, so either the writer or the scan adds it. Any other source of rows discards the filters
 * of their tokens.
 */
final class TokenFilter {
    private static final int SEGMENT_BIT_COUNT = 10;
    private static final int PROBE_COUNT = 4;
    private static final int PROBE_BIT_COUNT = 6;
    private static final long MIXING_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** With more keys per word of 64 bits, a filter excludes too few others. */
    private static final int MAX_KEYS_PER_WORD = 24;

    /** A lookup that finds nothing costs at least as much as a scan of this many keys. */
    private static final int KEYS_PER_MISS = 2;

    /** The scan of a segment that was never scanned is assumed to cost this many misses per word of its smallest filter. */
    private static final double FIRST_MISSES_PER_WORD = 0.125;

    private static final class Segment {
        volatile @Nullable AtomicLongArray words;
        volatile @Nullable AtomicLongArray pendingWords;

        /** Updates race, which only delays a build. */
        long missCount;

        /** The number of keys at the last scan, or a multiple if they were too many. */
        long keyCount;
    }

    /** The construction of one filter. Confined to one thread. */
    final class Build {
        private final int segmentIndex;
        private final AtomicLongArray words;
        private long keyCount;

        private Build(int segmentIndex, int wordCount) {
            this.segmentIndex = segmentIndex;
            words = new AtomicLongArray(wordCount);
        }

        TokenRange getRange() {
            long first = ((long) segmentIndex << (Long.SIZE - SEGMENT_BIT_COUNT)) ^ Long.MIN_VALUE;
            return new TokenRange(first, first | (-1L >>> SEGMENT_BIT_COUNT));
        }

        ScanKind<Key> getScanKind() {
            return scanKind;
        }

        void addToken(long token) {
            setBits(words, token);
            keyCount++;
        }

        boolean isOverfull() {
            return keyCount > (long) MAX_KEYS_PER_WORD * words.length();
        }

        /** Ends this build, which has received every token of its range unless it is overfull. */
        void finish() {
            synchronized (TokenFilter.this) {
                Segment segment = segments[segmentIndex];
                if (words.equals(segment.pendingWords)) {
                    segment.words = isOverfull() ? null : words;
                    segment.pendingWords = null;
                }
                segment.keyCount = isOverfull() ? MAX_KEYS_PER_WORD * keyCount : keyCount;
                segment.missCount = 0;
            }
        }
    }

    private final Segment[] segments =
            Stream.generate(Segment::new).limit(1 << SEGMENT_BIT_COUNT).toArray(Segment[]::new);
    private final ScanKind<Key> scanKind;
    private final long totalWordCount;
    private boolean suspended;

    /** @param scanKind lists the keys that this filter covers */
    TokenFilter(ScanKind<Key> scanKind, long sizeBytes) {
        this.scanKind = scanKind;
        totalWordCount = Math.max(segments.length, sizeBytes / Long.BYTES);
    }

    /** Returns false if the tables have no row with {@code token}. */
    boolean mayContain(long token) {
        AtomicLongArray words = getSegment(token).words;
        long mask = computeMask(token);
        return words == null || (words.get(chooseWord(words, token)) & mask) == mask;
    }

    /** Notes that a lookup of {@code token} in the tables found nothing. */
    void recordMiss(long token) {
        getSegment(token).missCount++;
    }

    /** Follows the write of a row with {@code token}. */
    void addToken(long token) {
        Segment segment = getSegment(token);
        // In this order, a build that finishes meanwhile is seen at least once.
        setBits(segment.pendingWords, token);
        setBits(segment.words, token);
    }

    /** Discards the filters that overlap {@code ranges}, and cancels their builds. */
    synchronized void discardFilters(RangeSet ranges) {
        for (TokenRange range : ranges.getRanges()) {
            for (int index = getSegmentIndex(range.first()); index <= getSegmentIndex(range.last()); index++) {
                segments[index].words = null;
                segments[index].pendingWords = null;
                segments[index].missCount = 0;
            }
        }
    }

    /** Until {@link #resume}, {@code ranges} have no filters, so rows may appear in them without {@link #addToken}. */
    synchronized void suspend(RangeSet ranges) {
        suspended = true;
        discardFilters(ranges);
    }

    synchronized void resume() {
        suspended = false;
    }

    /** Returns null unless a build is worthwhile. The caller scans the range only after this call. */
    synchronized @Nullable Build startBuild() {
        double minMissCount = FIRST_MISSES_PER_WORD * totalWordCount / segments.length;
        for (int index = 0; index < segments.length && !suspended; index++) {
            Segment segment = segments[index];
            if (segment.missCount > Math.max(minMissCount, (double) segment.keyCount / KEYS_PER_MISS)) {
                var build = new Build(index, allocateWords());
                segment.pendingWords = build.words;
                return build;
            }
        }
        return null;
    }

    /** Divides the memory among the segments in use, and discards the filters that got far more when those were fewer. */
    private int allocateWords() {
        long usedCount = Stream.of(segments)
                .filter(segment -> segment.missCount > 0 || segment.keyCount > 0 || segment.words != null)
                .count();
        int wordCount = Math.toIntExact(totalWordCount / Math.max(1, usedCount));
        for (Segment segment : segments) {
            AtomicLongArray words = segment.words;
            if (words != null && words.length() > 2L * wordCount) {
                segment.words = null;
            }
        }
        return wordCount;
    }

    private Segment getSegment(long token) {
        return segments[getSegmentIndex(token)];
    }

    private static int getSegmentIndex(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> (Long.SIZE - SEGMENT_BIT_COUNT));
    }

    private static void setBits(@Nullable AtomicLongArray words, long token) {
        if (words != null) {
            words.accumulateAndGet(chooseWord(words, token), computeMask(token), (word, mask) -> word | mask);
        }
    }

    private static int chooseWord(AtomicLongArray words, long token) {
        return (int) TokenHash.chooseIndex(token, words.length());
    }

    private static long computeMask(long token) {
        long hash = token * MIXING_MULTIPLIER;
        long mask = 0;
        for (int probe = 1; probe <= PROBE_COUNT; probe++) {
            mask |= 1L << (hash >>> (Long.SIZE - probe * PROBE_BIT_COUNT));
        }
        return mask;
    }
}
