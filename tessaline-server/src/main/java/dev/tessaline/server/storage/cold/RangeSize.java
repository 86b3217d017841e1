package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** The approximate bytes that a range takes in the files of the cold store. */
record RangeSize(long recordBytes, long largeValueBytes) {
    /**
     * RocksDB measures whole blocks, and one block can refer to gigabytes of blobs. So a range gets at least the same share of the
     * large values as of the records.
     */
    static RangeSize estimateSize(RocksDB rocks, List<ColumnFamilyHandle> families, TokenRange range)
            throws RocksDBException {
        ColumnFamilyHandle records = ColdFamily.RECORDS.getHandle(families);
        ColumnFamilyHandle largeValues = ColdFamily.LARGE_VALUES.getHandle(families);
        double recordShare = estimateShare(rocks, records, range);
        double largeValueShare = Math.max(recordShare, estimateShare(rocks, largeValues, range));
        return new RangeSize((long) (recordShare * getTableBytes(rocks, records)), (long) (largeValueShare
                * (getTableBytes(rocks, largeValues)
                        + rocks.getLongProperty(largeValues, "rocksdb.live-blob-file-size"))));
    }

    long getTotalBytes() {
        return recordBytes + largeValueBytes;
    }

    private static double estimateShare(RocksDB rocks, ColumnFamilyHandle family, TokenRange range)
            throws RocksDBException {
        try (var lowerBound = new Slice(RowCodec.encodeLowerBound(range, null));
                var upperBound = new Slice(RowCodec.encodeUpperBound(range))) {
            double rangeBytes = rocks.getApproximateSizes(
                            family, List.of(new Range(lowerBound, upperBound)), SizeApproximationFlag.INCLUDE_FILES)[0];
            return rangeBytes / Math.max(1, getTableBytes(rocks, family));
        }
    }

    private static long getTableBytes(RocksDB rocks, ColumnFamilyHandle family) throws RocksDBException {
        return rocks.getLongProperty(family, "rocksdb.live-sst-files-size");
    }
}
