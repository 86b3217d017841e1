package dev.tessaline.server.storage.directory;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The ranges whose records were discarded with a bad block, until the node has given up its roles for them. The damage
 * report stays for as long, so a release that does not know this file quarantines all records.
 *
 * <pre>CRC32C (int) | ranges</pre>
 */
public record LostRangesFile(DataDirectory directory) {
    /** Returns empty if there is no file, and all ranges if the file is damaged. */
    public Optional<RangeSet> readRanges() throws IOException {
        if (Files.notExists(getPath())) {
            return Optional.empty();
        }
        byte[] bytes = Files.readAllBytes(getPath());
        var reader = new WireReader(bytes);
        boolean valid = bytes.length > Integer.BYTES
                && reader.readInt() == computeChecksum(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return Optional.of(valid ? RangeSet.decode(reader) : RangeSet.ALL);
    }

    public void writeRanges(RangeSet ranges) throws IOException {
        byte[] body = ranges.toBytes();
        var writer = new WireWriter();
        writer.writeInt(computeChecksum(body, 0, body.length));
        ranges.encode(writer);
        DurableFiles.replaceFile(getPath(), writer.toByteArray(), directory::checkNotReplaced);
    }

    /** Ends the loss, if there is one: the damage report moves to the {@code damaged} directory, and then the file goes. */
    public void delete() throws IOException {
        if (Files.exists(getPath())) {
            directory.quarantine(directory.getDamageReportFile());
            Files.delete(getPath());
            DurableFiles.syncParentDirectory(getPath());
        }
    }

    private Path getPath() {
        return directory.getRecordsDirectory().resolve("LOST_RANGES");
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
