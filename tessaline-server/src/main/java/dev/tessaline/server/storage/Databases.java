package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.directory.BadBlockCheck;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import dev.tessaline.server.storage.directory.DiskProof;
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
        RangeSet salvagedRanges)
        implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Databases.class);

    /** Opens the databases. It quarantines damaged records, and keeps what is readable of damaged metadata. */
    static Databases open(DataDirectory directory, StorageSettings settings, DiskProof proof) throws IOException {
        RocksDatabase.loadNativeLibrary(directory.getRoot());
        if (Files.notExists(directory.getMarkerFile())
                && Files.notExists(directory.getMetadataDirectory())
                && Files.notExists(directory.getRecordsDirectory())) {
            DirectoryMarker.EMPTY.write(directory);
        }
        if (!directory.hasDamageReport()) {
            try {
                return BadBlockCheck.callAndClassify(() -> openIntact(directory, settings, proof));
            } catch (CorruptionException e) {
                reportDamage(directory, e);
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

    private static Databases openIntact(DataDirectory directory, StorageSettings settings, DiskProof proof)
            throws IOException {
        DirectoryMarker marker = DirectoryMarker.read(directory.getMarkerFile());
        directory.prepareSubdirectories(directory.getMetadataDirectory(), directory.getRecordsDirectory());
        try (var resources = new ResourceScope()) {
            MetadataDatabase metadata = resources.add(MetadataDatabase.open(directory));
            LogEpochHistory.checkRecordsNotForeign(directory, metadata);
            RecordDatabase records = resources.add(RecordDatabase.openResized(directory, settings));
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
            resources.release();
            return new Databases(metadata, records, epochs, marker.condition(), salvagedRanges);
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
            RecordDatabase records = resources.add(RecordDatabase.openResized(directory, settings));
            directory.checkNotReplaced();
            RangeSet salvagedRanges = OccupiedRanges.findRanges(records);
            LogEpochHistory epochs =
                    LogEpochHistory.startEpoch(directory, metadata, records, proof, true, !salvagedRanges.isEmpty());
            resources.release();
            return new Databases(metadata, records, epochs, DiskCondition.CORRUPT, salvagedRanges);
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
