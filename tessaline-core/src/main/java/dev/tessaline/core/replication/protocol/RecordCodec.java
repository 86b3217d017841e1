package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Encodes a {@link RecordBuffer} without allocating.
 *
 * <pre>
 * key     token:8 length:varint bytes
 * record  timestampMicros:8 writeId:8 valueLength+1:varint (value expiresAtMillis:varint)?, where 0 is a tombstone
 * </pre>
 *
 * A tombstone with an expiry has {@link VersionedValue#EXPIRED_TOMBSTONE_CODE} for its length, and no value. An
 * extension precedes the length, after {@link VersionedValue#EXTENSION_CODE}.
 */
final class RecordCodec {
    private RecordCodec() {}

    static void writeKey(WireWriter writer, RecordBuffer record) {
        writer.writeLong(record.getToken());
        writer.writeVarInt(record.getKeyLength());
        writer.writeRaw(record.getKeyBytes(), 0, record.getKeyLength());
    }

    static void readKey(WireReader reader, RecordBuffer record) {
        long token = reader.readLong();
        int length = reader.readVarInt(Key.MAX_BYTES);
        record.setKey(token, reader.getBuffer(), reader.skip(length), length);
    }

    /** A value that is not loaded is written as empty. */
    static void writeRecord(WireWriter writer, RecordBuffer record) {
        writer.writeLong(record.getTimestampMicros());
        writer.writeLong(record.getWriteId());
        VersionedValue.encodeExtension(writer, record.getExtension());
        if (record.hasValue()) {
            int length = record.isValueLoaded() ? record.getValueLength() : 0;
            writer.writeVarInt(length + 1);
            if (record.isValueShared()) {
                writer.writeImmutable(record.getValueBytes());
            } else {
                writer.writeRaw(record.getValueBytes(), 0, length);
            }
            writer.writeVarLong(record.getExpiresAtMillis());
        } else {
            VersionedValue.encodeTombstone(writer, record.getExpiresAtMillis());
        }
    }

    /** Reads a record without loading its value, and returns the offset of that in the reader's buffer. */
    static int readHeader(WireReader reader, RecordBuffer record) {
        long timestampMicros = reader.readLong();
        long writeId = reader.readLong();
        RecordExtension extension = RecordExtension.NONE;
        int lengthPlusOne = reader.readVarInt(VersionedValue.EXTENSION_CODE);
        if (lengthPlusOne == VersionedValue.EXTENSION_CODE) {
            extension = RecordExtension.decode(reader);
            lengthPlusOne = reader.readVarInt(VersionedValue.EXPIRED_TOMBSTONE_CODE);
        }
        if (lengthPlusOne == 0 || lengthPlusOne == VersionedValue.EXPIRED_TOMBSTONE_CODE) {
            long expiresAtMillis = lengthPlusOne == 0 ? VersionedValue.NO_EXPIRY : reader.readVarLong();
            record.setHeader(timestampMicros, writeId, expiresAtMillis, RecordBuffer.TOMBSTONE);
            record.setExtension(extension);
            return 0;
        }
        int length = lengthPlusOne - 1;
        int offset = reader.skip(length);
        record.setHeader(timestampMicros, writeId, reader.readVarLong(), length);
        record.setExtension(extension);
        return offset;
    }

    static void readRecord(WireReader reader, RecordBuffer record) {
        int offset = readHeader(reader, record);
        if (record.hasValue()) {
            record.copyValue(reader.getBuffer(), offset, record.getValueLength());
        }
    }
}
