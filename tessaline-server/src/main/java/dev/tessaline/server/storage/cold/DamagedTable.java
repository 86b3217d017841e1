package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.format.RowCodec;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/**
 * A table with a bad block. A seek to any earlier token reads the first block of a table, so that must be hidden to read those tokens.
 *
 * @param firstToken no row or deletion of the table precedes this
 * @param signature properties that no other table of the family has; a filter is not told the name of a file
 */
record DamagedTable(long firstToken, List<Long> signature) {
    /** Returns the table of {@code family} that {@code message} names, unless it cannot be told from the others. */
    static Optional<DamagedTable> find(RocksDB rocks, ColumnFamilyHandle family, String message)
            throws RocksDBException {
        Optional<LiveFileMetaData> file = rocks.getLiveFilesMetaData().stream()
                .filter(candidate ->
                        message.contains(candidate.fileName()) && candidate.smallestKey().length >= Long.BYTES)
                .findAny();
        if (file.isEmpty()) {
            return Optional.empty();
        }
        Map<String, TableProperties> tables = rocks.getPropertiesOfAllTables(family);
        return tables.entrySet().stream()
                .filter(table -> table.getKey().endsWith(file.get().fileName()))
                .map(table -> createSignature(table.getValue()))
                .filter(signature -> tables.values().stream()
                                .map(DamagedTable::createSignature)
                                .filter(signature::equals)
                                .count()
                        == 1)
                .map(signature ->
                        new DamagedTable(RowCodec.decodeToken(file.get().smallestKey()), signature))
                .findAny();
    }

    /** Returns a filter that hides {@code tables}, which the caller must close. */
    static AbstractTableFilter createFilter(Collection<DamagedTable> tables) {
        return new AbstractTableFilter() {
            @Override
            public boolean filter(TableProperties properties) {
                return tables.stream().noneMatch(table -> table.signature.equals(createSignature(properties)));
            }
        };
    }

    private static List<Long> createSignature(TableProperties properties) {
        return List.of(
                properties.getDataSize(),
                properties.getIndexSize(),
                properties.getNumEntries(),
                properties.getRawKeySize(),
                properties.getRawValueSize(),
                properties.getCreationTime());
    }
}
