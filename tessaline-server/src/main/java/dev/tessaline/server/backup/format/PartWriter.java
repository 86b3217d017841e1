package dev.tessaline.server.backup.format;

import dev.tessaline.core.backup.BackupRecords;
import dev.tessaline.core.repair.protocol.Fingerprints;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;

/** Writes one {@link Part}: it reuses the records that the previous backup has, and stores the others. Confined to one thread. */
public final class PartWriter {
    private final ObjectStore store;
    private final String name;
    private final long firstToken;
    private final IntSupplier formatVersion;
    private final ReusedFiles reusedFiles;
    private final DataFileWriter newFiles;
    private long keyCount;
    private long recordBytes;

    /** A finished part, and the size of its new files. */
    public record Result(PartSummary summary, long writtenBytes) {}

    /** {@code formatVersion} supplies the {@link BackupFormat} that the node writes at present, which never falls. */
    public PartWriter(
            ObjectStore store,
            String backupId,
            String nodeName,
            TokenRange range,
            List<PartSummary> previousParts,
            IntSupplier formatVersion,
            int targetFileBytes)
            throws IOException {
        this.store = store;
        this.name = FileNames.createNodeFileName(backupId, nodeName, ".part");
        this.firstToken = range.first();
        this.formatVersion = formatVersion;
        // The previous backup may be of another cluster, with a higher feature level.
        this.reusedFiles = new ReusedFiles(
                store,
                range,
                previousParts.stream()
                        .filter(part -> part.formatVersion() <= formatVersion.getAsInt())
                        .toList());
        this.newFiles = new DataFileWriter(
                store, () -> FileNames.createNodeFileName(backupId, nodeName, ".data"), formatVersion, targetFileBytes);
    }

    /**
     * Returns the hash that identifies {@code record} in the index of a data file. It is that of its header, except for a restored report,
     * whose version different values can share, and whose write id can cancel a change of its expiry. Releases before 0.6.0 omit the value, so their entries of such records match nothing.
     */
    public static long computeFingerprint(KeyedValue record) {
        RecordHeader header = record.getHeader();
        long fingerprint = computeFingerprint(header);
        return header.isRestoredValue()
                ? RecordHeader.HASHER.hashLongLongLongToLong(
                        fingerprint,
                        header.expiresAtMillis(),
                        RecordHeader.HASHER.hashBytesToLong(
                                Objects.requireNonNull(record.value().value())))
                : fingerprint;
    }

    /** Returns the fingerprint of a record that is no restored report. A promise changes no part of it that a backup holds. */
    public static long computeFingerprint(RecordHeader header) {
        return Fingerprints.hashHeader(
                header.extension().isNone()
                        ? header
                        : new RecordHeader(
                                header.key(), header.version(), header.tombstone(), header.expiresAtMillis()));
    }

    /**
     * Adds the record of {@code header} if that needs no value, and otherwise returns false. Headers come in key order.
     *
     * @param fingerprint the {@link #computeFingerprint} of that record
     */
    public boolean tryAddHeader(RecordHeader header, long fingerprint) throws IOException {
        if (isOmitted(header)) {
            return true;
        }
        int sizeBytes = reusedFiles.useRecord(header, fingerprint);
        if (sizeBytes > 0) {
            countRecord(header, sizeBytes);
        }
        return sizeBytes > 0;
    }

    /** Adds a record of a key that {@link #tryAddHeader} refused. Records come in key order. */
    public void addRecord(KeyedValue record) throws IOException {
        RecordHeader header = record.getHeader();
        if (!isOmitted(header)) {
            countRecord(header, newFiles.addRecord(BackupRecords.toBackupRecord(record)));
        }
    }

    public long getRecordBytes() {
        return recordBytes;
    }

    /** Ends the part at {@code lastToken}, up to which every record must have been added. */
    public Result finish(long lastToken) throws IOException {
        var tokens = new TokenRange(firstToken, lastToken);
        List<Part.FileUse> files = new ArrayList<>(reusedFiles.finishFiles(tokens));
        long writtenBytes = 0;
        for (Part.FileUse use : newFiles.finishFiles()) {
            files.add(use);
            writtenBytes += use.file().sizeBytes();
        }
        int version = formatVersion.getAsInt();
        Documents.WrittenFile file = Documents.writeDocument(store, name, version, new Part(files));
        return new Result(
                new PartSummary(name, tokens, keyCount, recordBytes, file.checksum(), version),
                writtenBytes + file.sizeBytes());
    }

    /** A placeholder, or a tombstone that is about to be purged, means the same as no record. */
    private static boolean isOmitted(RecordHeader header) {
        return header.tombstone() && !header.isPermanentTombstone();
    }

    private void countRecord(RecordHeader header, int sizeBytes) {
        keyCount += header.tombstone() || ReservationKeys.isReservationKey(header.key()) ? 0 : 1;
        recordBytes += sizeBytes;
    }
}
