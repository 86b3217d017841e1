package dev.tessaline.server.storage.directory;

import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A small file that is re-created regularly, and tells a log that lost synced writes from one with a torn tail.
 *
 * <pre>unused (string) | CORRUPT_CODE or another (byte) | recordPosition, metadataPosition (varlong) | CRC32C (int)</pre>
 *
 * @param condition what the next opening must report, because the node has not yet acted on it
 * @param recordPosition a position that the records had durably reached; less at the next opening means damage
 * @param metadataPosition the same for the metadata
 */
public record DirectoryMarker(DiskCondition condition, long recordPosition, long metadataPosition) {
    public static final DirectoryMarker EMPTY = new DirectoryMarker(DiskCondition.INTACT, 0, 0);
    public static final DirectoryMarker CORRUPT = new DirectoryMarker(DiskCondition.CORRUPT, 0, 0);

    private static final int CORRUPT_CODE = 2;

    /** Reads {@code file}, or returns {@link #EMPTY} if it is missing or damaged. */
    public static DirectoryMarker read(Path file) throws IOException {
        byte[] bytes = Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        if (length <= 0 || new WireReader(bytes, length, Integer.BYTES).readInt() != computeChecksum(bytes, length)) {
            return EMPTY;
        }
        var reader = new WireReader(bytes);
        var _ = reader.readString();
        DiskCondition condition = reader.readByte() == CORRUPT_CODE ? DiskCondition.CORRUPT : DiskCondition.INTACT;
        return new DirectoryMarker(condition, reader.readVarLong(), reader.readVarLong());
    }

    public void write(DataDirectory directory) throws IOException {
        DurableFiles.replaceFile(directory.getMarkerFile(), encode(), directory::checkNotReplaced);
    }

    public byte[] encode() {
        var writer = new WireWriter();
        writer.writeString("");
        writer.writeByte(condition == DiskCondition.CORRUPT ? CORRUPT_CODE : 0);
        writer.writeVarLong(recordPosition);
        writer.writeVarLong(metadataPosition);
        writer.writeInt(computeChecksum(writer.getBuffer(), writer.size()));
        return writer.toByteArray();
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
