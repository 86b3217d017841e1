package dev.tessaline.core.store;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * The records of {@code range} as files. For each key but {@code omittedKeys}, the files hold a state that the key had
 * during the export: its record, or none.
 *
 * @param omittedKeys recently written keys, of which the files hold no record, so that the receiver keeps them in memory
 */
public record RangeExport(TokenRange range, List<StoreFile> files, List<Key> omittedKeys) implements Encodable {
    public static RangeExport decode(WireReader reader) {
        return new RangeExport(
                TokenRange.decode(reader), reader.readList(StoreFile::decode), reader.readList(Key::decode));
    }

    @Override
    public void encode(WireWriter writer) {
        range.encode(writer);
        writer.writeList(files);
        writer.writeList(omittedKeys);
    }
}
