package dev.tessaline.simulator.disk;

import dev.tessaline.core.store.StoreFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The staged files of one disk, which outlive its processes, and the damage that files suffer on their way. */
public final class StagingArea {
    private static final double DEFAULT_DAMAGE_PROBABILITY = 0.05;
    private static final double DEFAULT_REFUSAL_PROBABILITY = 0.05;
    private static final long FNV_PRIME = 0x100000001b3L;

    private final RandomGenerator random;
    private final Map<StoreFile, byte[]> contentsByFile = new HashMap<>();
    private final Set<StoreFile> verifiedFiles = new HashSet<>();
    private double damageProbability = DEFAULT_DAMAGE_PROBABILITY;
    private final List<StoreFile> verifiedTables = new ArrayList<>();
    private double refusalProbability = DEFAULT_REFUSAL_PROBABILITY;

    StagingArea(RandomGenerator random) {
        this.random = random;
    }

    /** Sets the probability that the first chunk of a file has a wrong byte when this disk reads it for a peer. */
    public void setDamageProbability(double probability) {
        damageProbability = probability;
    }

    /** Sets the probability that this disk refuses a step of an export, as if its range were too small or its tables had a row there. */
    public void setRefusalProbability(double probability) {
        refusalProbability = probability;
    }

    boolean drawRefusal() {
        return random.nextDouble() < refusalProbability;
    }

    public long getSizeBytes() {
        return contentsByFile.values().stream()
                .mapToLong(contents -> contents.length)
                .sum();
    }

    /** Returns its own files that peers have had this disk verify, with repetitions. */
    public List<StoreFile> getVerifiedTables() {
        return verifiedTables;
    }

    void recordTableVerification(StoreFile file) {
        verifiedTables.add(file);
    }

    /** Shortens every staged file by one byte. */
    public void truncateFiles() {
        contentsByFile.replaceAll((_, contents) -> Arrays.copyOf(contents, Math.max(0, contents.length - 1)));
    }

    /** The version of a simulated file, which also stands for the checksums within it. */
    static long hashContents(byte[] contents) {
        long hash = contents.length;
        for (byte value : contents) {
            hash = (hash ^ value) * FNV_PRIME;
        }
        return hash;
    }

    byte[] damageRead(byte[] contents, int start, int end) {
        byte[] chunk = Arrays.copyOfRange(contents, start, end);
        if (start == 0 && random.nextDouble() < damageProbability) {
            chunk[random.nextInt(chunk.length)] ^= 1;
        }
        return chunk;
    }

    /** A new process must verify each file again. */
    void forgetVerifications() {
        verifiedFiles.clear();
        contentsByFile.keySet().removeIf(StoreFile::isExportFile);
    }

    void retainFiles(List<StoreFile> files) {
        deleteFiles(contentsByFile.keySet().stream()
                .filter(file -> !file.isExportFile() && !files.contains(file))
                .toList());
    }

    void deleteFiles(List<StoreFile> files) {
        files.forEach(contentsByFile::remove);
        files.forEach(verifiedFiles::remove);
    }

    void writeChunk(StoreFile file, int offset, byte[] bytes) {
        byte[] contents = Arrays.copyOf(contentsByFile.getOrDefault(file, new byte[0]), offset + bytes.length);
        System.arraycopy(bytes, 0, contents, offset, bytes.length);
        contentsByFile.put(file, contents);
        verifiedFiles.remove(file);
    }

    boolean verifyFile(StoreFile file) {
        byte[] contents = contentsByFile.get(file);
        if (contents != null && hashContents(contents) == file.version()) {
            verifiedFiles.add(file);
            return true;
        }
        contentsByFile.remove(file);
        verifiedFiles.remove(file);
        return false;
    }

    byte[] getVerifiedContents(StoreFile file) {
        byte[] contents = contentsByFile.get(file);
        if (contents == null || !verifiedFiles.contains(file)) {
            throw new IllegalStateException("every installed file must be verified, but %s is not".formatted(file));
        }
        return contents;
    }
}
