package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.DurableFiles;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Second links to the tables of the running ingestion into {@code directory}. If the sync of the MANIFEST fails, RocksDB deletes
 * its own links, although the MANIFEST may list them. So these stay until the next opening.
 */
record SpareLinks(Path directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpareLinks.class);

    void createLinks(List<Path> files) throws IOException {
        deleteLinks();
        for (int index = 0; index < files.size(); index++) {
            linkOrCopy(files.get(index), getLink(index));
        }
    }

    void deleteLinks() throws IOException {
        for (int index = countLinks() - 1; index >= 0; index--) {
            Files.delete(getLink(index));
        }
    }

    /**
     * Returns whether {@code opening} has succeeded with the links as the missing tables. One ingestion numbers its tables
     * consecutively, so each link is tried as the table {@code missingNumber}. RocksDB verifies the size and the unique id of a
     * table, so a link cannot pass for another one.
     */
    boolean tryRestoreFiles(long missingNumber, DiskSpace.Action opening) throws IOException {
        int linkCount = countLinks();
        for (int missingIndex = 0; missingIndex < linkCount; missingIndex++) {
            try (var wrongTables = new ResourceScope()) {
                for (int index = 0; index < linkCount; index++) {
                    Path table = directory.resolve(
                            String.format(Locale.ROOT, "%06d.sst", missingNumber - missingIndex + index));
                    if (Files.notExists(table)) {
                        linkOrCopy(getLink(index), table);
                        wrongTables.add(() -> Files.deleteIfExists(table));
                        DurableFiles.syncParentDirectory(table);
                    }
                }
                opening.run();
                wrongTables.release();
                return true;
            } catch (CorruptionException e) {
                LOGGER.debug("Link {} is not table {}", missingIndex, missingNumber, e);
            }
        }
        return false;
    }

    private int countLinks() {
        int count = 0;
        while (Files.exists(getLink(count))) {
            count++;
        }
        return count;
    }

    private Path getLink(int index) {
        return directory.resolve(index == 0 ? "INGESTING" : "INGESTING-" + index);
    }

    private static void linkOrCopy(Path source, Path target) throws IOException {
        try {
            Files.createLink(target, source);
        } catch (FileSystemException e) {
            LOGGER.debug("Cannot link {}, so it is copied", source, e);
            Files.copy(source, target);
        }
    }
}
