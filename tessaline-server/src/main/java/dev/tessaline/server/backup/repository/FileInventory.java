package dev.tessaline.server.backup.repository;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.DataFile;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.Part;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks that the files of a backup exist and have their sizes. It lists each directory once, and reads no data. Thread-safe. */
final class FileInventory {
    private final ObjectStore store;
    private final Map<String, Listing> listings = new ConcurrentHashMap<>();

    private FileInventory(ObjectStore store) {
        this.store = store;
    }

    /** Returns a sentence for each part of {@code backup} that lacks a file. */
    static Map<PartSummary, String> findIncompleteParts(ObjectStore store, Manifest backup) throws IOException {
        var inventory = new FileInventory(store);
        Map<PartSummary, String> problems = new ConcurrentHashMap<>();
        ConcurrentIo.forEach(backup.parts(), part -> {
            try {
                for (Part.FileUse use : Part.read(store, part).files()) {
                    inventory.checkFile(use.file());
                }
            } catch (DamagedFileException damage) {
                problems.put(part, String.valueOf(damage.getMessage()));
            }
        });
        return problems;
    }

    private void checkFile(DataFile file) throws IOException {
        String directory = file.name().substring(0, file.name().lastIndexOf('/') + 1);
        long[] entryHashes = listings.computeIfAbsent(directory, Listing::new).getEntryHashes();
        if (Arrays.binarySearch(entryHashes, hashEntry(file.name(), file.sizeBytes())) < 0) {
            throw new DamagedFileException(
                    file.name(), "is missing, or does not have its size of %d bytes".formatted(file.sizeBytes()));
        }
    }

    private static long hashEntry(String name, long sizeBytes) {
        return Hashing.xxh3_64().hashCharsToLong(name) + sizeBytes;
    }

    /** The sorted hashes of a directory's entries, because a backup has millions of names. */
    private final class Listing {
        private final String directory;
        private long @Nullable [] entryHashes;

        Listing(String directory) {
            this.directory = directory;
        }

        synchronized long[] getEntryHashes() throws IOException {
            if (entryHashes == null) {
                entryHashes = store.listSizes(directory).entrySet().stream()
                        .mapToLong(entry -> hashEntry(entry.getKey(), entry.getValue()))
                        .sorted()
                        .toArray();
            }
            return entryHashes;
        }
    }
}
