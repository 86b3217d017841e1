package dev.tessaline.server.backup.format;

import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads every file of a part and compares it with its checksum. */
public final class PartVerifier {
    private PartVerifier() {}

    /** Returns a sentence for each damaged file. {@code fileReader} must call {@link DataFile#readContents}. */
    public static List<String> findDamage(ObjectStore store, PartSummary part, ConcurrentIo.Action<DataFile> fileReader)
            throws IOException {
        List<Part.FileUse> uses;
        try {
            uses = Part.read(store, part).files();
        } catch (DamagedFileException damage) {
            return List.of(String.valueOf(damage.getMessage()));
        }
        List<String> problems = new ArrayList<>();
        for (Part.FileUse use : uses) {
            try {
                fileReader.run(use.file());
            } catch (DamagedFileException damage) {
                problems.add(String.valueOf(damage.getMessage()));
            }
        }
        return problems;
    }
}
