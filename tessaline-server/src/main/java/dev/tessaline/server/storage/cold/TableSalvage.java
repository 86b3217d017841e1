package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.directory.BadBlockCheck;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.LostRangesFile;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the bad block that a damage report names from closed tables, and keeps every row that is readable. A compaction
 * would fail on the block, so the rows of its whole file are copied, erased and ingested again. Small tables are copied
 * altogether, which also finds their other bad blocks. See journal/bad-blocks.md.
 *
 * <p>Invariant: the {@link LostRangesFile} covers every range from before the first of its rows is erased until all are back.
 */
public final class TableSalvage {
    /** The node serves nothing during a copy, so this limits the size of what is copied. */
    public static final long MAX_COPY_BYTES = 4L << 30;

    private static final Logger LOGGER = LoggerFactory.getLogger(TableSalvage.class);
    private static final Pattern BAD_BLOCK_PATTERN = Pattern.compile("(?i)checksum mismatch|stay unreadable|blob");
    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("\\d+\\.(sst|blob)");
    private static final byte[] CHECKPOINT_KEY = {};

    /** Spares later openings the work. A new report replaces the file, and so this line. */
    private static final String SALVAGED_NOTE = "The readable records were kept.\n";

    private final DataDirectory directory;
    private final ColdOptions options;
    private final long maxCopyBytes;
    private final LostRangesFile lostRangesFile;

    private TableSalvage(DataDirectory directory, ColdOptions options, long maxCopyBytes) {
        this.directory = directory;
        this.options = options;
        this.maxCopyBytes = maxCopyBytes;
        this.lostRangesFile = new LostRangesFile(directory);
    }

    /**
     * Returns whether the reported damage is now limited to the ranges in the {@link LostRangesFile}. It may be repeated.
     *
     * @throws IOException for a failure that proves no damage, after which the caller must keep the records
     */
    public static boolean trySalvage(DataDirectory directory, StorageSettings settings, long maxCopyBytes)
            throws IOException {
        try (var options = new ColdOptions(settings)) {
            return BadBlockCheck.callAndClassify(new TableSalvage(directory, options, maxCopyBytes)::salvageTables);
        } catch (CorruptionException e) {
            LOGGER.warn("Cannot limit the damage to a part of the records: {}", e.getMessage());
            return false;
        }
    }

    private boolean salvageTables() throws IOException {
        String report = new String(Files.readAllBytes(directory.getDamageReportFile()), StandardCharsets.UTF_8)
                .replace(directory.getRoot().toString(), "");
        if (report.endsWith(SALVAGED_NOTE) && lostRangesFile.readRanges().isPresent()) {
            return true;
        }
        Matcher fileName = FILE_NAME_PATTERN.matcher(report);
        boolean namesFile = fileName.find();
        boolean inBlobFile = namesFile ? fileName.group(1).equals("blob") : report.matches("(?is).*blob.*");
        if (!BAD_BLOCK_PATTERN.matcher(report).find()
                || !(namesFile || inBlobFile)
                || Files.notExists(directory.getTablesDirectory().resolve("CURRENT"))) {
            return false;
        }
        try (RocksDatabase tables = openTables(directory.getTablesDirectory())) {
            long fileBytes = tables.read((rocks, _) -> rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                    + rocks.getAggregatedLongProperty("rocksdb.live-blob-file-size"));
            FileStore volume = Files.getFileStore(directory.getTablesDirectory());
            if (fileBytes <= Math.min(maxCopyBytes, volume.getUsableSpace() / 2)
                    && volume.equals(Files.getFileStore(directory.getRecordsDirectory()))) {
                replaceTables(tables);
            } else if (inBlobFile) {
                // RocksDB does not name the file of a record with a wrong checksum.
                salvageBlobs(tables, namesFile ? fileName.group() : "*.blob");
            } else {
                salvageTable(tables, fileName.group());
            }
        }
        // If nothing was found, an earlier opening may have done the work.
        boolean salvaged = lostRangesFile.readRanges().isPresent();
        if (salvaged) {
            Files.writeString(directory.getDamageReportFile(), SALVAGED_NOTE, StandardOpenOption.APPEND);
        }
        return salvaged;
    }

    private void salvageBlobs(RocksDatabase tables, String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.getTablesDirectory(), glob)) {
            List<BlobFile.Damage> allDamage = new ArrayList<>();
            for (Path file : files) {
                allDamage.addAll(new BlobFile(file).findDamage());
                if (!allDamage.isEmpty()) {
                    break;
                }
            }
            for (BlobFile.Damage damage : allDamage) {
                // Blob files are not collected in this instance, so the compaction reads none.
                rewriteRange(
                        tables,
                        ColdFamily.LARGE_VALUES,
                        damage.tokens(),
                        (rocks, families) -> rocks.compactRange(
                                ColdFamily.LARGE_VALUES.getHandle(families),
                                RowCodec.encodeLowerBound(damage.tokens(), null),
                                RowCodec.encodeUpperBound(damage.tokens())));
                if (listLiveFiles(tables).contains("/" + damage.file().path().getFileName())) {
                    damage.overwrite();
                }
            }
        }
    }

    private void salvageTable(RocksDatabase tables, String name) throws IOException {
        Optional<LiveFileMetaData> match = tables.read((rocks, _) -> rocks.getLiveFilesMetaData()).stream()
                .filter(file -> file.fileName().equals("/" + name))
                .findAny();
        if (match.isEmpty()) {
            return;
        }
        LiveFileMetaData file = match.get();
        // RocksDB deletes no file of level 0.
        if (file.level() == 0) {
            throw new CorruptionException(
                    directory.getTablesDirectory(),
                    "%s is in level 0, and the tables are too large to copy".formatted(name));
        }
        ColdFamily family = Stream.of(ColdFamily.values())
                .filter(candidate -> Arrays.equals(candidate.getStoredName(), file.columnFamilyName()))
                .findAny()
                .orElseThrow();
        var range = new TokenRange(decodeBound(file.smallestKey()), decodeBound(file.largestKey()));
        boolean hasCheckpointRow = Arrays.equals(file.smallestKey(), CHECKPOINT_KEY);
        if (hasCheckpointRow) {
            // The next flush puts this copy in level 0, where it outlasts the file.
            writeCheckpointRow(tables, readCheckpointRow(tables));
        }
        rewriteRange(
                tables,
                family,
                range,
                (rocks, families) -> rocks.deleteFilesInRanges(
                        family.getHandle(families),
                        List.of(
                                hasCheckpointRow ? CHECKPOINT_KEY : RowCodec.encodeLowerBound(range, null),
                                RowCodec.encodeUpperBound(range)),
                        false));
        if (listLiveFiles(tables).contains(file.fileName())) {
            throw new CorruptionException(directory.getTablesDirectory(), "RocksDB has not deleted " + name);
        }
    }

    /** The checkpoint row precedes all tokens. */
    private static long decodeBound(byte[] rowKey) {
        return rowKey.length < Long.BYTES ? Long.MIN_VALUE : RowCodec.decodeToken(rowKey);
    }

    private static byte @Nullable [] readCheckpointRow(RocksDatabase tables) throws IOException {
        return tables.<byte @Nullable []>read(
                (rocks, families) -> rocks.get(ColdFamily.CHECKPOINT.getHandle(families), CHECKPOINT_KEY));
    }

    private static void writeCheckpointRow(RocksDatabase tables, byte @Nullable [] row) throws IOException {
        if (row != null) {
            try (WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
                tables.write((rocks, families) ->
                        rocks.put(ColdFamily.CHECKPOINT.getHandle(families), writeOptions, CHECKPOINT_KEY, row));
            }
        }
    }

    /** {@code removal} drops the bad block, whose rows are erased by then. */
    private void rewriteRange(RocksDatabase tables, ColdFamily family, TokenRange range, RocksDatabase.Action removal)
            throws IOException {
        RangeSet earlierRanges = lostRangesFile.readRanges().orElse(RangeSet.EMPTY);
        Path pathPrefix = directory.resetLoadDirectory().resolve(family.name());
        RowCopy copy = RowCopy.create(tables, options, family, range, maxCopyBytes, pathPrefix);
        lostRangesFile.writeRanges(earlierRanges.union(RangeSet.of(range)));
        eraseRows(tables, List.of(family), RangeSet.of(range));
        tables.write(removal);
        copy.ingestInto(tables);
        eraseRows(tables, List.of(ColdFamily.values()), copy.missingRanges());
        lostRangesFile.writeRanges(earlierRanges.union(copy.missingRanges()));
    }

    /** Copies all families to a new directory, and replaces the files of {@code tables} with those. */
    private void replaceTables(RocksDatabase tables) throws IOException {
        byte[] checkpointRow = readCheckpointRow(tables);
        Path loadDirectory = directory.resetLoadDirectory();
        RangeSet missingRanges = RangeSet.EMPTY;
        try (RocksDatabase target = openTables(loadDirectory.resolve("tables"))) {
            for (ColdFamily family : ColdFamily.values()) {
                RowCopy copy = RowCopy.create(
                        tables, options, family, TokenRange.ALL, Long.MAX_VALUE, loadDirectory.resolve(family.name()));
                copy.ingestInto(target);
                missingRanges = missingRanges.union(copy.missingRanges());
            }
            writeCheckpointRow(target, checkpointRow);
            eraseRows(target, List.of(ColdFamily.values()), missingRanges);
        }
        lostRangesFile.writeRanges(
                lostRangesFile.readRanges().orElse(RangeSet.EMPTY).union(missingRanges));
        if (!missingRanges.isEmpty()) {
            directory.linkDamagedTables(tables.listLiveFiles());
        }
        tables.replaceFiles(loadDirectory.resolve("tables"));
    }

    /** Also makes all earlier changes durable. */
    private static void eraseRows(RocksDatabase tables, List<ColdFamily> erasedFamilies, RangeSet ranges)
            throws IOException {
        tables.write((rocks, families) -> {
            try (WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
                    FlushOptions flushOptions =
                            new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                for (ColdFamily family : erasedFamilies) {
                    for (TokenRange range : ranges.getRanges()) {
                        rocks.deleteRange(
                                family.getHandle(families),
                                writeOptions,
                                RowCodec.encodeLowerBound(range, null),
                                RowCodec.encodeUpperBound(range));
                    }
                }
                rocks.flush(flushOptions, families);
            }
        });
        tables.recordManifestSize();
    }

    private RocksDatabase openTables(Path path) throws IOException {
        List<ColumnFamilyDescriptor> families = options.describeFamilies();
        families.forEach(family -> family.getOptions().setDisableAutoCompactions(true));
        return new RocksDatabase(path, directory::checkNotReplaced, options.createDatabaseOptions(), families, _ -> {});
    }

    private static List<String> listLiveFiles(RocksDatabase tables) throws IOException {
        return tables.read((rocks, _) -> rocks.getLiveFiles(false)).files;
    }
}
