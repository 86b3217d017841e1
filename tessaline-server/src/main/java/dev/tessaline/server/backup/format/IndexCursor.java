package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.BitSet;

/** Finds records in the index of one data file, in ascending token order, and remembers which were found. */
final class IndexCursor {
    private final DataFile file;
    private final long[] tokens;
    private final long[] fingerprints;
    private final int[] recordSizes;
    private final BitSet unusedRecords = new BitSet();
    private int position;

    IndexCursor(ObjectStore store, DataFile file) throws IOException {
        this.file = file;
        tokens = new long[file.recordCount()];
        fingerprints = new long[tokens.length];
        recordSizes = new int[tokens.length];
        var reader = new WireReader(file.readIndex(store));
        for (int index = 0; index < tokens.length; index++) {
            tokens[index] = reader.readLong();
            fingerprints[index] = reader.readLong();
            recordSizes[index] = reader.readVarInt();
        }
        unusedRecords.set(0, tokens.length);
    }

    boolean endsBefore(long token) {
        return file.tokens().last() < token;
    }

    /** Marks a record as used and returns its size, or returns 0 if the file does not have it. */
    int useRecord(long token, long fingerprint) {
        while (position < tokens.length && tokens[position] < token) {
            position++;
        }
        for (int index = position; index < tokens.length && tokens[index] == token; index++) {
            if (fingerprints[index] == fingerprint) {
                unusedRecords.clear(index);
                return recordSizes[index];
            }
        }
        return 0;
    }

    Part.FileUse describeUse(TokenRange partRange) {
        long usedBytes = 0;
        long obsoleteBytes = 0;
        for (int index = 0; index < tokens.length; index++) {
            if (!unusedRecords.get(index)) {
                usedBytes += recordSizes[index];
            } else if (partRange.contains(tokens[index])) {
                obsoleteBytes += recordSizes[index];
            }
        }
        return Part.FileUse.of(file, unusedRecords, usedBytes, obsoleteBytes);
    }
}
