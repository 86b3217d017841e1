package dev.tessaline.server.storage;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.TableSalvage;
import dev.tessaline.server.storage.directory.BadBlockCheck;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.directory.EpochFile;
import dev.tessaline.server.storage.directory.LostRangesFile;
import dev.tessaline.server.storage.directory.RecordIds;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.OccupiedRanges;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open contents of a data directory. */
record Databases(
        MetadataDatabase metadata,
        RecordDatabase records,
        LogEpochHistory epochs,
        DiskCondition condition,
        RangeSet salvagedRanges,
        RangeSet lostRanges)
        implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Databases.class);

    /** The first attempt may be the one that finds a bad block. */
    private static final int MAX_OPENING_ATTEMPTS = 2;

    /** Opens the databases. It cuts a bad block out of the tables, quarantines records with other damage, and keeps what is
     * readable of damaged metadata. */
    static Databases open(DataDirectory directory, StorageSettings settings, DiskProof proof) throws IOException {
        RocksDatabase.loadNativeLibrary(directory.getRoot());
        if (Files.notExists(directory.getMarkerFile())
                && Files.notExists(directory.getMetadataDirectory())
                && Files.notExists(directory.getRecordsDirectory())) {
            DirectoryMarker.EMPTY.write(directory);
        }
        for (int attempt = 0; attempt < MAX_OPENING_ATTEMPTS && isUsable(directory, settings); attempt++) {
            try {
                return BadBlockCheck.callAndClassify(() -> openIntact(directory, settings, proof));
            } catch (CorruptionException e) {
                reportDamage(directory, e);
            }
            if (!directory.hasDamageReport()) {
                break;
            }
        }
        try {
            return BadBlockCheck.callAndClassify(() -> openDamaged(directory, settings, proof));
        } catch (CorruptionException e) {
            // The records are damaged as well as the metadata.
            reportDamage(directory, e);
            return openDamaged(directory, settings, proof);
        }
    }

    /** Throws {@link CorruptionException} if a file was deleted, to which writes would go on succeeding. For any thread. */
    void checkFilesExist() throws IOException {
        records.hot().getLog().checkFileExists();
        metadata.checkFilesExist();
        records.cold().checkFilesExist();
    }

    /** Makes a closing leave the files at the directory's paths alone. */
    void abandon() {
        metadata.abandon();
        records.cold().abandon();
    }

    @Override
    public void close() throws IOException {
        try (metadata) {
            records.close();
        }
    }

    /** Throws unless the log, the tables and the metadata have reached the positions that the others know to be durable, in one history. */
    static void checkComplete(
            DataDirectory directory, DirectoryMarker marker, MetadataDatabase metadata, RecordDatabase records)
            throws IOException {
        // Every opening writes metadata before any record.
        long minMetadataPosition = Math.max(marker.metadataPosition(), Long.signum(records.getPosition()));
        checkPosition(directory.getMetadataDirectory(), metadata.getPosition(), minMetadataPosition);
        checkPosition(
                directory.getLogFile(),
                records.getPosition(),
                LongStream.of(
                                marker.recordPosition(),
                                metadata.getRequiredRecordPosition(),
                                records.cold().getRequiredLogPosition())
                        .max()
                        .orElseThrow());
        if (records.cold().getLoadCount() < metadata.getRequiredLoadCount()) {
            throw new CorruptionException(
                    directory.getTablesDirectory(),
                    "the tables hold %d loaded ranges, but %d were durable"
                            .formatted(records.cold().getLoadCount(), metadata.getRequiredLoadCount()));
        }
        LogEpochHistory.checkSameEpoch(directory, metadata, records);
    }

    /** Returns whether the records have no known damage, or none that remains after a salvage. */
    private static boolean isUsable(DataDirectory directory, StorageSettings settings) throws IOException {
        return !directory.hasDamageReport()
                || (DirectoryMarker.read(directory.getMarkerFile()).condition() == DiskCondition.INTACT
                        && TableSalvage.trySalvage(directory, settings, TableSalvage.MAX_COPY_BYTES));
    }

    /** Erases the lost ranges in the log too, whose header updates may lack their values now. */
    private static RangeSet eraseLostRanges(DataDirectory directory, RecordDatabase records) throws IOException {
        RangeSet ranges = new LostRangesFile(directory).readRanges().orElse(RangeSet.EMPTY);
        if (!ranges.isEmpty()) {
            LOGGER.warn(
                    "A bad block in {} has cost the records of {} of the ring; they will be rebuilt from the other replicas: {}",
                    directory.getRoot(),
                    OperatorText.formatShare(ranges.getRingFraction()),
                    ranges);
            try (var writer = new RecordWriter(records, new StorageHealth(directory, _ -> {}))) {
                writer.deleteRanges(ranges);
            }
        }
        return ranges;
    }

    private static Databases openIntact(DataDirectory directory, StorageSettings settings, DiskProof proof)
            throws IOException {
        DirectoryMarker marker = DirectoryMarker.read(directory.getMarkerFile());
        directory.prepareSubdirectories(directory.getMetadataDirectory(), directory.getRecordsDirectory());
        try (var resources = new ResourceScope()) {
            MetadataDatabase metadata = resources.add(MetadataDatabase.open(directory));
            LogEpochHistory.checkRecordsNotForeign(directory, metadata);
            RecordDatabase records = resources.add(RecordDatabase.openResized(
                    directory, settings, EpochFile.read(directory).recordIds()));
            checkComplete(directory, marker, metadata, records);
            directory.checkNotReplaced();
            RangeSet salvagedRanges =
                    marker.condition() == DiskCondition.CORRUPT ? OccupiedRanges.findRanges(records) : RangeSet.EMPTY;
            LogEpochHistory epochs = LogEpochHistory.startEpoch(
                    directory,
                    metadata,
                    records,
                    proof,
                    false,
                    marker.condition() != DiskCondition.CORRUPT || !salvagedRanges.isEmpty());
            RangeSet lostRanges = eraseLostRanges(directory, records);
            resources.release();
            return new Databases(metadata, records, epochs, marker.condition(), salvagedRanges, lostRanges);
        }
    }

    private static Databases openDamaged(DataDirectory directory, StorageSettings settings, DiskProof proof)
            throws IOException {
        directory.checkNotReplaced();
        // Invariant: the marker says CORRUPT before anything is discarded. Otherwise a crash could leave a directory
        // that looks intact, whose metadata does not describe its records.
        DirectoryMarker.CORRUPT.write(directory);
        if (directory.hasDamageReport()) {
            LOGGER.warn(
                    "Moving the records of {} to its 'damaged' subdirectory; they will be rebuilt from the other replicas",
                    directory.getRoot());
            directory.quarantineRecords();
        }
        directory.prepareSubdirectories(directory.getMetadataDirectory());
        try (var resources = new ResourceScope()) {
            MetadataDatabase metadata = resources.add(salvageMetadata(directory));
            RecordDatabase records = resources.add(RecordDatabase.openResized(directory, settings, RecordIds.UNKNOWN));
            directory.checkNotReplaced();
            RangeSet salvagedRanges = OccupiedRanges.findRanges(records);
            LogEpochHistory epochs =
                    LogEpochHistory.startEpoch(directory, metadata, records, proof, true, !salvagedRanges.isEmpty());
            RangeSet lostRanges = eraseLostRanges(directory, records);
            resources.release();
            return new Databases(metadata, records, epochs, DiskCondition.CORRUPT, salvagedRanges, lostRanges);
        }
    }

    /** Opens the metadata as of the last write before any damage, or else empty. */
    private static MetadataDatabase salvageMetadata(DataDirectory directory) throws IOException {
        try {
            return BadBlockCheck.callAndClassify(() -> MetadataDatabase.openUpToDamage(directory));
        } catch (CorruptionException e) {
            directory.checkNotReplaced();
            LOGGER.error("Discarding the metadata: {}", e.getMessage());
            directory.quarantine(directory.getMetadataDirectory());
            directory.prepareSubdirectories(directory.getMetadataDirectory());
            return MetadataDatabase.open(directory);
        }
    }

    private static void reportDamage(DataDirectory directory, CorruptionException cause) throws IOException {
        directory.checkNotReplaced();
        LOGGER.error("{}", cause.getMessage());
        directory.writeDamageReport(cause);
    }

    private static void checkPosition(Path path, long position, long minPosition) throws CorruptionException {
        if (position < minPosition) {
            throw new CorruptionException(
                    path, "the log ends at position %d, but position %d was durable".formatted(position, minPosition));
        }
    }
}
