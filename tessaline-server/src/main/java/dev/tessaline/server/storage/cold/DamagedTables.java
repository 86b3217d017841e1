package dev.tessaline.server.storage.cold;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Finds the file of a damage report that names none, as those about the properties of a table do. */
final class DamagedTables {
    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("\\d\\.(sst|blob|log)");

    private DamagedTables() {}

    /** Returns the table in {@code directory} whose opening causes {@code message}, or else {@code directory}. It reads no data blocks. */
    static Path findSource(Path directory, String message) {
        if (FILE_NAME_PATTERN.matcher(message).find()) {
            return directory;
        }
        try (var options = new Options();
                DirectoryStream<Path> tables = Files.newDirectoryStream(directory, "*.sst")) {
            for (Path table : tables) {
                try (var reader = new SstFileReader(options)) {
                    reader.open(table.toString());
                } catch (RocksDBException e) {
                    if (message.contains(String.valueOf(e.getMessage()))) {
                        return table;
                    }
                }
            }
            return directory;
        } catch (IOException e) {
            return directory;
        }
    }
}
