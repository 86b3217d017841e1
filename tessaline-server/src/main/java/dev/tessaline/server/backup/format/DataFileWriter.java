package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Writes ascending records to a sequence of {@link DataFile}s, holding one in memory. Confined to one thread. */
final class DataFileWriter {
    private final ObjectStore store;
    private final Supplier<String> nameSource;
    private final IntSupplier formatVersion;
    private final int targetFileBytes;
    private final WireWriter index = new WireWriter();
    private final List<Part.FileUse> files = new ArrayList<>();
    private final WireWriter contents = new WireWriter();
    private int recordCount;
    private long firstToken;
    private long lastToken;

    DataFileWriter(ObjectStore store, Supplier<String> nameSource, IntSupplier formatVersion, int targetFileBytes) {
        this.store = store;
        this.nameSource = nameSource;
        this.targetFileBytes = targetFileBytes;
        this.formatVersion = formatVersion;
        contents.writeByte(0);
    }

    /** Returns the encoded size of {@code record}. */
    int addRecord(KeyedValue record) throws IOException {
        if (recordCount == DataFile.MAX_RECORD_COUNT
                || contents.size() + index.size() + record.getSizeBytes() > targetFileBytes) {
            writeFile();
        }
        lastToken = record.key().getToken();
        if (recordCount++ == 0) {
            firstToken = lastToken;
        }
        int offset = contents.size();
        record.encode(contents);
        index.writeLong(lastToken);
        index.writeLong(PartWriter.computeFingerprint(record));
        index.writeVarInt(contents.size() - offset);
        return contents.size() - offset;
    }

    List<Part.FileUse> finishFiles() throws IOException {
        writeFile();
        return files;
    }

    private void writeFile() throws IOException {
        if (recordCount == 0) {
            return;
        }
        // The feature level may have risen since the first record.
        contents.getBuffer()[0] = (byte) formatVersion.getAsInt();
        int indexOffset = contents.size();
        contents.writeRaw(index.getBuffer(), 0, index.size());
        var file = new DataFile(
                nameSource.get(),
                new TokenRange(firstToken, lastToken),
                recordCount,
                contents.size(),
                indexOffset,
                Documents.computeChecksum(contents.getBuffer(), 0, contents.size()),
                Documents.computeChecksum(index.getBuffer(), 0, index.size()));
        store.writeFile(file.name(), contents.getBuffer(), contents.size());
        files.add(Part.FileUse.of(file, new BitSet(), indexOffset - 1, 0));
        contents.truncate(1);
        index.truncate(0);
        recordCount = 0;
    }
}
