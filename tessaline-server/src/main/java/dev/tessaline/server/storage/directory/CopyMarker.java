package dev.tessaline.server.storage.directory;

import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A small file that is re-created regularly and holds its own inode and creation time, so that a copy of it can be told
 * from the original.
 *
 * <pre>file identity (string) | condition (byte) | recordPosition, metadataPosition (varlong) | CRC32C (int)</pre>
 *
 * @param condition what the next opening must report, because the node has not yet acted on it
 * @param recordPosition a position that the records had durably reached; less at the next opening means damage
 * @param metadataPosition the same for the metadata
 */
public record CopyMarker(DiskCondition condition, long recordPosition, long metadataPosition) {
    public static final CopyMarker EMPTY = new CopyMarker(DiskCondition.INTACT, 0, 0);
    public static final CopyMarker CORRUPT = new CopyMarker(DiskCondition.CORRUPT, 0, 0);

    /** The positions of a copied marker prove nothing: the other files may have been copied before it. */
    static final CopyMarker COPIED = new CopyMarker(DiskCondition.COPIED, 0, 0);

    /** Reads {@code file}. A marker that is missing, damaged or not the original denotes a copied directory. */
    public static CopyMarker read(Path file) throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        int length = bytes.length - Integer.BYTES;
        if (length <= 0 || new WireReader(bytes, length, Integer.BYTES).readInt() != computeChecksum(bytes, length)) {
            return COPIED;
        }
        var reader = new WireReader(bytes);
        boolean original = reader.readString().equals(readIdentity(file));
        var marker =
                new CopyMarker(reader.readEnum(DiskCondition.values()), reader.readVarLong(), reader.readVarLong());
        if (original) {
            return marker;
        }
        return marker.condition == DiskCondition.CORRUPT ? CORRUPT : COPIED;
    }

    public void write(Path file) throws IOException {
        DurableFiles.replaceFile(file, newFile -> {
            var writer = new WireWriter();
            writer.writeString(readIdentity(newFile));
            writer.writeEnum(condition);
            writer.writeVarLong(recordPosition);
            writer.writeVarLong(metadataPosition);
            writer.writeInt(computeChecksum(writer.getBuffer(), writer.size()));
            return writer.toByteArray();
        });
    }

    /** Leaves out the device number, which may change at a reboot. */
    private static String readIdentity(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime");
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
