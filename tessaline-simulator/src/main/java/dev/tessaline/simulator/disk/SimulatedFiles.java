package dev.tessaline.simulator.disk;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk's records as files, one per part of the ring. A file is replaced whenever one of its records has changed, as by
 * a compaction. Some table files vanish while they are read.
 */
final class SimulatedFiles implements StoreFiles {
    private static final int FILE_COUNT_BITS = 2;
    private static final int MIN_CHUNK_BYTES = 256;
    private static final double TABLE_DELETION_PROBABILITY = 0.01;

    private final SimulatedDisk disk;
    private final DiskSession session;
    private final MutationQueue mutations;
    private final SimulatedExports exports;
    private final RandomGenerator random;
    private Map<StoreFile, byte[]> tableFiles = new LinkedHashMap<>();
    private Map<StoreFile, byte[]> snapshotFiles = Map.of();

    SimulatedFiles(
            SimulatedDisk disk,
            DiskSession session,
            MutationQueue mutations,
            SimulatedExports exports,
            RandomGenerator random) {
        this.exports = exports;
        this.disk = disk;
        this.session = session;
        this.mutations = mutations;
        this.random = random;
    }

    @Override
    public void listTableFiles(Callback<List<StoreFile>> callback) {
        session.readLater(
                () -> {
                    tableFiles = encodeFiles();
                    return List.copyOf(tableFiles.keySet());
                },
                callback);
    }

    @Override
    public void createSnapshot(Callback<List<StoreFile>> callback) {
        session.readLater(
                () -> {
                    snapshotFiles = encodeFiles();
                    return List.copyOf(snapshotFiles.keySet());
                },
                callback);
    }

    @Override
    public void deleteSnapshot() {
        snapshotFiles = Map.of();
    }

    @Override
    public void readChunk(StoreFile file, long offset, int maxBytes, Callback<byte @Nullable []> callback) {
        if (random.nextDouble() < TABLE_DELETION_PROBABILITY) {
            tableFiles.remove(file);
        }
        byte[] contents = snapshotFiles.getOrDefault(file, tableFiles.getOrDefault(file, exports.findContents(file)));
        int end = (int) Math.min(file.sizeBytes(), offset + Math.max(MIN_CHUNK_BYTES, maxBytes));
        session.<byte @Nullable []>readLater(
                () -> contents == null ? null : disk.getStagingArea().damageRead(contents, (int) offset, end),
                callback);
    }

    /** Simulated files are damaged only on their way. */
    @Override
    public void verifyTableFile(StoreFile file, Completion completion) {
        disk.getStagingArea().recordTableVerification(file);
        session.readLater(() -> file, Callback.of(_ -> completion.onComplete(null), completion::onComplete));
    }

    @Override
    public void measureStagedBytes(Callback<Long> callback) {
        session.readLater(() -> disk.getStagingArea().getSizeBytes(), callback);
    }

    @Override
    public void retainStagedFiles(List<StoreFile> files, Completion completion) {
        mutations.submitMutation(() -> disk.getStagingArea().retainFiles(files), completion);
    }

    @Override
    public void deleteStagedFiles() {
        disk.getStagingArea().retainFiles(List.of());
    }

    @Override
    public void writeChunk(StoreFile file, long offset, byte[] bytes, Completion completion) {
        mutations.submitRecords(() -> disk.getStagingArea().writeChunk(file, (int) offset, bytes), completion);
    }

    @Override
    public void verifyStagedFile(StoreFile file, Callback<Boolean> callback) {
        session.readLater(() -> disk.getStagingArea().verifyFile(file), callback);
    }

    @Override
    public Cancellable installSnapshot(List<StoreFile> files, RangeSet ranges, Completion completion) {
        List<KeyedValue> records = readStagedRecords(disk, files);
        records.removeIf(record -> !ranges.contains(record.key().getToken()));
        var refused = new AtomicBoolean();
        mutations.submitRecords(
                () -> {
                    if (refused.get() || !disk.getImage().getRecords().isEmpty()) {
                        refused.set(true);
                    } else {
                        records.forEach(disk::loadRecord);
                    }
                },
                failure -> completion.onComplete(
                        refused.get()
                                ? new StorageException("the store is not empty, or the clone was cancelled")
                                : failure));
        return () -> refused.compareAndSet(false, random.nextBoolean());
    }

    private Map<StoreFile, byte[]> encodeFiles() {
        List<List<KeyedValue>> parts = new ArrayList<>();
        for (int index = 0; index < 1 << FILE_COUNT_BITS; index++) {
            parts.add(new ArrayList<>());
        }
        disk.getImage()
                .getRecords()
                .forEach((key, value) -> parts.get((int) (key.getToken() >>> (Long.SIZE - FILE_COUNT_BITS)))
                        .add(new KeyedValue(key, value)));
        Map<StoreFile, byte[]> files = new LinkedHashMap<>();
        for (List<KeyedValue> records : parts) {
            addFile("table-" + files.size(), records, files);
        }
        return files;
    }

    static void addFile(String name, List<KeyedValue> records, Map<StoreFile, byte[]> files) {
        var writer = new WireWriter();
        writer.writeList(records);
        byte[] contents = writer.toByteArray();
        files.put(new StoreFile(name, contents.length, StagingArea.hashContents(contents)), contents);
    }

    static List<KeyedValue> readStagedRecords(SimulatedDisk disk, List<StoreFile> files) {
        List<KeyedValue> records = new ArrayList<>();
        for (StoreFile file : files) {
            records.addAll(
                    new WireReader(disk.getStagingArea().getVerifiedContents(file)).readList(KeyedValue::decode));
        }
        return records;
    }
}
