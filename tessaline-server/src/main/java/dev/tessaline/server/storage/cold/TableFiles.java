package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksObject;
import org.rocksdb.SstFileWriter;

/** New table files with the rows of ascending records, at most one per column family. One thread at a time uses it. */
public final class TableFiles implements Closeable {
    /**
     * A crash between two families then leaves no record without its value or its promise row, and no purge candidate
     * without its record.
     */
    static final List<ColdFamily> INGESTION_ORDER =
            List.of(ColdFamily.CHECKPOINT, ColdFamily.LARGE_VALUES, ColdFamily.RECORDS, ColdFamily.PURGE_CANDIDATES);

    private final Path pathPrefix;
    private final ColdOptions coldOptions;
    private final boolean compressesBlocks;
    private final boolean compressesValues;
    private final boolean directIo;
    private final Map<ColdFamily, SstFileWriter> writers = new EnumMap<>(ColdFamily.class);
    private final ResourceScope resources = new ResourceScope();
    private final VersionSummary versions = new VersionSummary();
    private @Nullable TokenRange promiseRange;

    /** With {@code compressesValues}, {@link ValueCompression} applies to large values instead of the compression of blocks. */
    TableFiles(
            Path pathPrefix,
            ColdOptions coldOptions,
            boolean compressesBlocks,
            boolean compressesValues,
            boolean directIo) {
        this.directIo = directIo;
        this.pathPrefix = pathPrefix;
        this.coldOptions = coldOptions;
        this.compressesBlocks = compressesBlocks;
        this.compressesValues = compressesValues;
    }

    public void addRecord(KeyedValue record) throws RocksDBException {
        byte[] rowKey = RowCodec.encodeKey(record.key());
        versions.addRecord(record.value());
        if (!record.value().extension().promise().isNone()) {
            long token = record.key().getToken();
            promiseRange = new TokenRange(promiseRange == null ? token : promiseRange.first(), token);
        }
        RowCodec.encodeRows(record.value(), (family, row) -> addRow(family, rowKey, row));
    }

    /** Adds an encoded row, which {@link #getVersions} does not cover. */
    void addRow(ColdFamily family, byte[] rowKey, byte[] row) throws RocksDBException {
        getWriter(family).put(rowKey, hasCompressedValues(family) ? ValueCompression.compressRow(row) : row);
    }

    private boolean hasCompressedValues(ColdFamily family) {
        return compressesValues && family == ColdFamily.LARGE_VALUES;
    }

    /** Returns the bytes that have been written, which lag those of the rows by a block. */
    long getSizeBytes() throws RocksDBException {
        long sizeBytes = 0;
        for (SstFileWriter writer : writers.values()) {
            sizeBytes += writer.fileSize();
        }
        return sizeBytes;
    }

    /** Completes and syncs the files. */
    public void finishFiles() throws RocksDBException {
        for (SstFileWriter writer : writers.values()) {
            writer.finish();
        }
    }

    boolean hasFile(ColdFamily family) {
        return writers.containsKey(family);
    }

    Path getPath(ColdFamily family) {
        return Path.of(pathPrefix + "-" + family + ".sst");
    }

    VersionSummary getVersions() {
        return versions;
    }

    /** Returns the tokens from the first record with a promise to the last. */
    RangeSet getPromiseRanges() {
        return promiseRange == null ? RangeSet.EMPTY : RangeSet.of(promiseRange);
    }

    void ingestInto(RocksDatabase database) throws IOException {
        for (ColdFamily family : INGESTION_ORDER) {
            if (hasFile(family)) {
                database.ingestFile(family, getPath(family));
            }
        }
    }

    /** Deletes the files that were not ingested. */
    @Override
    public void close() throws IOException {
        resources.close();
        for (ColdFamily family : writers.keySet()) {
            Files.deleteIfExists(getPath(family));
        }
    }

    private SstFileWriter getWriter(ColdFamily family) throws RocksDBException {
        SstFileWriter writer = writers.get(family);
        if (writer == null) {
            Options options = addResource(
                    coldOptions.createFileOptions(family, compressesBlocks && !hasCompressedValues(family)));
            EnvOptions fileOptions =
                    addResource(new EnvOptions()).setUseDirectWrites(directIo).setBytesPerSync(options.bytesPerSync());
            writer = addResource(new SstFileWriter(fileOptions, options));
            writers.put(family, writer);
            writer.open(getPath(family).toString());
        }
        return writer;
    }

    private <T extends RocksObject> T addResource(T resource) {
        resources.add(resource::close);
        return resource;
    }
}
