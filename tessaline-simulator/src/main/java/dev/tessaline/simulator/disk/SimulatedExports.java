package dev.tessaline.simulator.disk;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RangeExports;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Exports a random prefix of a range as up to three files, and omits some of its keys. */
final class SimulatedExports implements RangeExports {
    private static final int FILE_COUNT = 3;
    private static final double OMISSION_PROBABILITY = 0.2;

    private final SimulatedDisk disk;
    private final DiskSession session;
    private final RandomGenerator random;
    private final Map<Long, Map<StoreFile, byte[]>> filesByExport = new HashMap<>();

    SimulatedExports(SimulatedDisk disk, DiskSession session, RandomGenerator random) {
        this.disk = disk;
        this.session = session;
        this.random = random;
    }

    @Override
    public void createExport(
            long id, TokenRange range, long minBytes, long targetBytes, Callback<@Nullable RangeExport> callback) {
        session.<@Nullable RangeExport>readLater(() -> exportPrefix(id, range, minBytes, targetBytes), callback);
    }

    @Override
    public void deleteExport(long id) {
        filesByExport.remove(id);
    }

    @Override
    public void checkImportable(TokenRange range, Callback<Boolean> callback) {
        session.readLater(() -> !disk.getStagingArea().drawRefusal(), callback);
    }

    @Override
    public void deleteStagedFiles(RangeExport export) {
        disk.getStagingArea().deleteFiles(export.files());
    }

    byte @Nullable [] findContents(StoreFile file) {
        return filesByExport.values().stream()
                .map(files -> files.get(file))
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
    }

    private @Nullable RangeExport exportPrefix(long id, TokenRange range, long minBytes, long targetBytes) {
        List<KeyedValue> records = new ArrayList<>();
        long sizeBytes = 0;
        long lastToken = range.last();
        for (Map.Entry<Key, VersionedValue> entry : disk.getImage().getRecords().entrySet()) {
            long token = entry.getKey().getToken();
            if (range.first() <= token && token <= lastToken) {
                records.add(new KeyedValue(entry.getKey(), entry.getValue()));
                sizeBytes += records.getLast().getSizeBytes();
                if (sizeBytes >= random.nextLong(targetBytes / 2, 2 * targetBytes)) {
                    lastToken = token;
                }
            }
        }
        if (sizeBytes < minBytes || disk.getStagingArea().drawRefusal()) {
            return null;
        }
        List<Key> omittedKeys = new ArrayList<>();
        Map<Integer, List<KeyedValue>> parts = new TreeMap<>();
        for (KeyedValue record : records) {
            if (random.nextDouble() < OMISSION_PROBABILITY) {
                omittedKeys.add(record.key());
            } else {
                parts.computeIfAbsent(random.nextInt(FILE_COUNT), _ -> new ArrayList<>())
                        .add(record);
            }
        }
        Map<StoreFile, byte[]> files = new LinkedHashMap<>();
        parts.forEach((index, part) ->
                SimulatedFiles.addFile("%s%x-%d".formatted(StoreFile.EXPORT_PREFIX, id, index), part, files));
        filesByExport.put(id, files);
        return new RangeExport(new TokenRange(range.first(), lastToken), List.copyOf(files.keySet()), omittedKeys);
    }
}
