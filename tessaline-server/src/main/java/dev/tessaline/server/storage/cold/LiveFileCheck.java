package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.ReadFailureException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the files of a RocksDB instance that were deleted or truncated, which RocksDB notices only when it reads their lost part.
 * A table or blob file is complete if it ends with the magic number of its footer. That is read once, and again when the size or
 * the modification time of the file has changed. Thread-safe.
 */
final class LiveFileCheck {
    private static final int BLOB_FOOTER_BYTES = 32;
    private static final int BLOB_MAGIC_NUMBER = 0x248f37;
    private static final long TABLE_MAGIC_NUMBER = 0x88e241b785f4cff7L;

    private record FileState(long sizeBytes, FileTime modificationTime) {}

    private final DiskSpace.Operation<List<Path>> liveFileLister;
    private final Map<Path, FileState> completeFiles = new HashMap<>();

    LiveFileCheck(DiskSpace.Operation<List<Path>> liveFileLister) {
        this.liveFileLister = liveFileLister;
    }

    /** Throws {@link CorruptionException} for a damaged file. The next opening examines it again before it discards anything. */
    synchronized void checkFiles() throws IOException {
        List<Path> files = liveFileLister.run();
        completeFiles.keySet().retainAll(Set.copyOf(files));
        Map<Path, String> damageByFile = new HashMap<>();
        for (Path file : files) {
            try {
                if (!isComplete(file)) {
                    damageByFile.put(file, "the file does not end with its footer, as after a truncation");
                }
            } catch (NoSuchFileException e) {
                damageByFile.put(file, RocksDatabase.MISSING_FILE_MESSAGE);
            }
        }
        if (damageByFile.isEmpty()) {
            return;
        }
        // RocksDB truncates and deletes the inputs of a compaction, so only a file that is still listed proves a loss.
        for (Path file : liveFileLister.run()) {
            String damage = damageByFile.get(file);
            if (damage != null) {
                throw CorruptionException.createForMissingFile(file, damage);
            }
        }
    }

    private boolean isComplete(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        var state = new FileState(attributes.size(), attributes.lastModifiedTime());
        if (!state.equals(completeFiles.get(file)) && !hasFooter(file, state.sizeBytes())) {
            return false;
        }
        completeFiles.put(file, state);
        return true;
    }

    /** Returns true for the kinds of file that have no footer. */
    private static boolean hasFooter(Path file, long sizeBytes) throws IOException {
        if (file.toString().endsWith(".sst")) {
            return readLong(file, sizeBytes - Long.BYTES) == TABLE_MAGIC_NUMBER;
        }
        return !file.toString().endsWith(".blob")
                || (int) readLong(file, sizeBytes - BLOB_FOOTER_BYTES) == BLOB_MAGIC_NUMBER;
    }

    /** Returns the little-endian number at {@code offset}, or 0 if it is not within the file. */
    private static long readLong(Path file, long offset) throws IOException {
        if (offset < 0) {
            return 0;
        }
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (FileChannel channel = FileChannel.open(file)) {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    return 0;
                }
            }
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException e) {
            throw new ReadFailureException(
                    file, offset, Long.BYTES, "cannot read %s: %s".formatted(file, e.getMessage()), e);
        }
        return buffer.getLong(0);
    }
}
