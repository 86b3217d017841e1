package dev.tessaline.server.backup;

import dev.tessaline.server.backup.store.ArchivedFileException;
import dev.tessaline.server.backup.store.ObjectStore;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store whose operations can be observed, and so interleaved with others. */
final class MemoryStore implements ObjectStore {
    final NavigableMap<String, byte[]> files;
    final Set<String> archivedNames = new HashSet<>();
    private final Runnable beforeOperation;

    MemoryStore() {
        this(new ConcurrentSkipListMap<>(), () -> {});
    }

    MemoryStore(NavigableMap<String, byte[]> files, Runnable beforeOperation) {
        this.files = files;
        this.beforeOperation = beforeOperation;
    }

    @Override
    public void writeFile(String name, byte[] contents, int length) {
        beforeOperation.run();
        files.put(name, Arrays.copyOf(contents, length));
    }

    @Override
    public byte[] readFile(String name, int offset, int maxLength) throws ArchivedFileException {
        beforeOperation.run();
        if (archivedNames.contains(name) && files.containsKey(name)) {
            throw new ArchivedFileException(name);
        }
        byte[] contents = files.get(name);
        return contents == null
                ? null
                : Arrays.copyOfRange(
                        contents, Math.min(offset, contents.length), Math.min(offset + maxLength, contents.length));
    }

    @Override
    public Map<String, Long> listSizes(String directory) {
        beforeOperation.run();
        Map<String, Long> sizes = new TreeMap<>();
        files.subMap(directory, directory + Character.MAX_VALUE)
                .forEach((name, contents) ->
                        sizes.put(directory + name.substring(directory.length()).replaceFirst("/.*", "/"), (long)
                                contents.length));
        return sizes;
    }

    @Override
    public void deleteFile(String name) {
        beforeOperation.run();
        files.remove(name);
    }

    long getSizeBytes() {
        return files.values().stream().mapToLong(contents -> contents.length).sum();
    }
}
