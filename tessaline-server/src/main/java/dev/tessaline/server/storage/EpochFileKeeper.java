package dev.tessaline.server.storage;

import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.EpochFile;
import dev.tessaline.server.storage.directory.RecordIds;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;

/** Keeps the {@link EpochFile} of an open data directory present and labelled. Confined to the maintenance thread. */
final class EpochFileKeeper {
    private final DataDirectory directory;
    private final RecordDatabase records;
    private EpochFile contents;
    private boolean isUnsaved;

    EpochFileKeeper(DataDirectory directory, RecordDatabase records) throws IOException {
        this.records = records;
        this.directory = directory;
        this.contents = EpochFile.read(directory);
    }

    EpochFile getContents() {
        return contents;
    }

    void setClusterId(long clusterId) {
        contents = contents.withClusterId(clusterId);
        isUnsaved = true;
    }

    /** Writes the file if its contents have changed, or if it was deleted. */
    void saveFile() throws IOException {
        RecordIds recordIds = records.assignIds(directory);
        if (!recordIds.equals(contents.recordIds())) {
            contents = contents.withRecordIds(recordIds);
            isUnsaved = true;
        }
        if (isUnsaved || Files.notExists(EpochFile.getPath(directory))) {
            contents.write(directory);
            isUnsaved = false;
        }
    }
}
