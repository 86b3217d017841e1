package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A summary of one copy of {@code ranges}. A block is a run of tokens with about {@link #KEYS_PER_BLOCK} keys in that
 * copy, so a difference costs a few headers however large the ranges are. The hashes are computed for each comparison:
 * maintaining a hash tree would cost on every write (journal/repair.md).
 */
public record BlockHashes(RangeSet ranges, List<Block> blocks) implements Encodable {
    static final int KEYS_PER_BLOCK = 16;
    private static final int SCAN_BYTES_PER_KEY = 128;
    private static final int MAX_LISTED_BYTES = 2 << 20;

    /** The tokens after the previous block up to {@code lastToken}, and the sum of the fingerprints of their records. */
    record Block(long lastToken, long hash) implements Encodable {
        static Block decode(WireReader reader) {
            return new Block(reader.readLong(), reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(lastToken);
            writer.writeLong(hash);
        }
    }

    /**
     * The result for the tokens up to {@code lastComparedToken}. Each record of the other copy is in the summarized copy,
     * in {@code headers} or in {@code sparseRanges}.
     *
     * @param headers the other copy's records in the blocks that differ
     * @param sparseRanges the blocks that differ and are not listed, because the summarized copy lacks most of their keys
     */
    public record Comparison(long lastComparedToken, List<RecordHeader> headers, RangeSet sparseRanges)
            implements Encodable {
        static Comparison decode(WireReader reader) {
            return new Comparison(reader.readLong(), reader.readList(RecordHeader::decode), RangeSet.decode(reader));
        }

        /** Returns the listed keys whose records may change those of {@code summarizedPage}. */
        public List<Key> findMissingKeys(Page<RecordHeader> summarizedPage) {
            List<RecordHeader> local = summarizedPage.items();
            List<Key> missingKeys = new ArrayList<>();
            for (RecordHeader header : headers) {
                int index = Collections.binarySearch(local, header, Comparator.comparing(RecordHeader::key));
                if (index < 0 || header.mayChange(local.get(index))) {
                    missingKeys.add(header.key());
                }
            }
            return missingKeys;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(lastComparedToken);
            writer.writeList(headers);
            sparseRanges.encode(writer);
        }
    }

    public BlockHashes {
        if (blocks.isEmpty()) {
            throw new IllegalArgumentException("blocks must not be empty");
        }
        for (int index = 1; index < blocks.size(); index++) {
            if (blocks.get(index).lastToken <= blocks.get(index - 1).lastToken) {
                throw new IllegalArgumentException("blocks must ascend, but index %d does not".formatted(index));
            }
        }
    }

    /** Summarizes the prefix of {@code ranges} that {@code page} was read from. */
    public static BlockHashes of(RangeSet ranges, Page<RecordHeader> page) {
        List<Block> blocks = new ArrayList<>();
        long hash = 0;
        int keyCount = 0;
        long previousToken = 0;
        for (RecordHeader header : page.items()) {
            if (keyCount >= KEYS_PER_BLOCK && header.key().getToken() != previousToken) {
                blocks.add(new Block(previousToken, hash));
                hash = 0;
                keyCount = 0;
            }
            hash += Fingerprints.hashHeader(header);
            keyCount++;
            previousToken = header.key().getToken();
        }
        // The page may lack keys of its last token. A match still proves that the other copy holds nothing more.
        long lastToken = page.complete() ? ranges.getRanges().getLast().last() : previousToken;
        blocks.add(new Block(lastToken, hash));
        return new BlockHashes(Intervals.getPrefix(ranges, lastToken), blocks);
    }

    /** Returns what scanning {@code page} is charged to a throttle. Storage reads the values too, but their size is unknown. */
    public static long estimateScanBytes(Page<RecordHeader> page) {
        return (long) SCAN_BYTES_PER_KEY * page.items().size();
    }

    static BlockHashes decode(WireReader reader) {
        return new BlockHashes(RangeSet.decode(reader), reader.readList(Block::decode));
    }

    /** Compares with the first {@code page} of another copy. The block in which an incomplete page ends differs, and so does one with a restored value, which its hash does not identify. */
    public Comparison compareWith(Page<RecordHeader> page) {
        List<RecordHeader> headers = page.items();
        List<RecordHeader> listed = new ArrayList<>();
        List<TokenRange> sparse = new ArrayList<>();
        long listedBytes = 0;
        long firstToken = Long.MIN_VALUE;
        long lastComparedToken = Long.MIN_VALUE;
        int index = 0;
        for (Block block : blocks) {
            int startIndex = index;
            long hash = 0;
            while (index < headers.size() && headers.get(index).key().getToken() <= block.lastToken) {
                hash += Fingerprints.hashHeader(headers.get(index++));
            }
            boolean truncated = index == headers.size() && !page.complete();
            List<RecordHeader> blockHeaders = headers.subList(startIndex, index);
            if (truncated || hash != block.hash || blockHeaders.stream().anyMatch(RecordHeader::isRestoredValue)) {
                if (truncated || blockHeaders.size() > 2 * KEYS_PER_BLOCK || listedBytes > MAX_LISTED_BYTES) {
                    sparse.add(new TokenRange(firstToken, block.lastToken));
                } else {
                    listed.addAll(blockHeaders);
                    listedBytes += blockHeaders.stream()
                            .mapToLong(header -> header.key().getBytes().length
                                    + header.extension().estimateSizeBytes())
                            .sum();
                }
            }
            lastComparedToken = block.lastToken;
            if (truncated) {
                break;
            }
            firstToken = block.lastToken + 1;
        }
        return new Comparison(lastComparedToken, listed, RangeSet.of(sparse));
    }

    @Override
    public void encode(WireWriter writer) {
        ranges.encode(writer);
        writer.writeList(blocks);
    }
}
