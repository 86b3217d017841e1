package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Collection;
import java.util.regex.Pattern;

/**
 * An immutable file of a store. Equal instances stand for equal contents, also across restarts and nodes.
 *
 * @param version distinguishes the files that have had this name
 */
public record StoreFile(String name, long sizeBytes, long version) implements Encodable {
    public static final String EXPORT_PREFIX = "export-";

    /** A name becomes part of a path, so it cannot lead out of its directory. */
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,63}");

    public static StoreFile decode(WireReader reader) {
        var file = new StoreFile(reader.readString(), reader.readVarLong(), reader.readLong());
        if (!NAME_PATTERN.matcher(file.name).matches() || file.sizeBytes <= 0) {
            throw new WireFormatException(
                    "expected a name that matches %s and a positive size, got %s".formatted(NAME_PATTERN, file));
        }
        return file;
    }

    public static long sumSizeBytes(Collection<StoreFile> files) {
        return files.stream().mapToLong(StoreFile::sizeBytes).sum();
    }

    /** Returns whether the file is of a {@link RangeExport}. Its staged copy ends with the process, and no clone deletes it. */
    public boolean isExportFile() {
        return name.startsWith(EXPORT_PREFIX);
    }

    /** Returns whether the file holds only large values, which no scan of headers reads. */
    public boolean isBlobFile() {
        return name.endsWith(".blob");
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(name);
        writer.writeVarLong(sizeBytes);
        writer.writeLong(version);
    }
}
