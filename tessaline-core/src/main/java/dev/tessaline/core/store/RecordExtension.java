package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The optional part of a record's header, written from feature level 5. A key that has had only blind writes at cluster
 * time has {@link #NONE}, which takes no bytes. The promise belongs to the key and merges by maximum. The other parts
 * belong to the write, so records of one version agree on them.
 *
 * <pre>
 * flags:1 promise:16? {@link WriteInfo}? {@link ChangeHistory}? {@link FieldFloors}?
 * </pre>
 *
 * @param promise the highest ballot that was prepared for the key, or {@link Version#NONE}
 * @param writeInfo null if it follows from the version
 * @param history null for a blind write
 * @param valueType is one of the flags, and means nothing in a tombstone
 * @param fieldFloors present only in the tombstone of an HDEL
 */
public record RecordExtension(
        Version promise,
        @Nullable WriteInfo writeInfo,
        @Nullable ChangeHistory history,
        ValueType valueType,
        @Nullable FieldFloors fieldFloors)
        implements Encodable {
    public static final RecordExtension NONE = new RecordExtension(Version.NONE, null, null);

    /** An upper bound of the encoded size. */
    public static final int MAX_BYTES = 1600 + FieldFloors.MAX_BYTES;

    private static final int MAX_BYTES_WITHOUT_CHANGES = 112;
    private static final int PROMISE_FLAG = 1;
    private static final int WRITE_INFO_FLAG = 2;
    private static final int HISTORY_FLAG = 4;
    private static final int HASH_FLAG = 8;
    private static final int FIELD_FLOORS_FLAG = 16;

    /** Creates an extension without field floors. */
    public RecordExtension(
            Version promise, @Nullable WriteInfo writeInfo, @Nullable ChangeHistory history, ValueType valueType) {
        this(promise, writeInfo, history, valueType, null);
    }

    /** Creates the extension of a string or a tombstone. */
    public RecordExtension(Version promise, @Nullable WriteInfo writeInfo, @Nullable ChangeHistory history) {
        this(promise, writeInfo, history, ValueType.STRING);
    }

    public static RecordExtension ofPromise(Version promise) {
        return NONE.withPromise(promise);
    }

    public static RecordExtension decode(WireReader reader) {
        int flags = reader.readVarInt(PROMISE_FLAG | WRITE_INFO_FLAG | HISTORY_FLAG | HASH_FLAG | FIELD_FLOORS_FLAG);
        Version promise = (flags & PROMISE_FLAG) != 0 ? Version.decode(reader) : Version.NONE;
        return new RecordExtension(
                promise,
                (flags & WRITE_INFO_FLAG) != 0 ? WriteInfo.decode(reader, promise.timestampMicros()) : null,
                (flags & HISTORY_FLAG) != 0 ? ChangeHistory.decode(reader, promise.timestampMicros()) : null,
                (flags & HASH_FLAG) != 0 ? ValueType.HASH : ValueType.STRING,
                (flags & FIELD_FLOORS_FLAG) != 0 ? FieldFloors.decode(reader) : null);
    }

    /** Decodes the result of {@link #toBytes}. A {@code length} of 0 stands for {@link #NONE}. */
    public static RecordExtension fromBytes(byte[] source, int offset, int length) {
        return length == 0 ? NONE : decode(new WireReader(source, offset, length));
    }

    public boolean isNone() {
        return writeInfo == null
                && history == null
                && promise.isNone()
                && valueType == ValueType.STRING
                && fieldFloors == null;
    }

    /** Returns whether a proposal may still replace the record of {@code version} without having seen it. */
    public boolean hasOpenPromise(Version version) {
        return promise.outbids(version);
    }

    /** Returns whether a record with this extension raises the promise of one with {@code present}. */
    public boolean raisesPromiseOf(RecordExtension present) {
        return promise.compareTo(present.promise) > 0;
    }

    /** Returns the extension that the winner of a merge keeps, if it has this one. */
    public RecordExtension inheritPromise(RecordExtension loser) {
        return loser.raisesPromiseOf(this) ? withPromise(loser.promise) : this;
    }

    public RecordExtension withPromise(Version newPromise) {
        return newPromise.equals(promise)
                ? this
                : new RecordExtension(newPromise, writeInfo, history, valueType, fieldFloors);
    }

    /** Returns the form for feature level 5, in which the floor of the key applies to every field. */
    public RecordExtension withoutFieldFloors() {
        return fieldFloors == null ? this : new RecordExtension(promise, writeInfo, history, valueType);
    }

    /** Returns the write info of a record of {@code version} with this extension. */
    public WriteInfo getWriteInfo(Version version) {
        return writeInfo != null ? writeInfo : WriteInfo.ofBlindWrite(version);
    }

    /** Returns the history of a record of {@code version} with this extension. */
    public ChangeHistory getHistory(Version version) {
        return history != null ? history : ChangeHistory.ofBlindWrite(version);
    }

    /** Returns the event time of a record of {@code version} with this extension, if it is a report. */
    public OptionalLong getEventTimeMillis(Version version) {
        return writeInfo != null ? writeInfo.eventTimeMillis() : version.getEventTimeMillis();
    }

    /** Returns an upper bound of the bytes that this extension adds to an encoded record. */
    public int estimateSizeBytes() {
        return isNone()
                ? 0
                : MAX_BYTES_WITHOUT_CHANGES
                        + (history == null ? 0 : history.estimateSizeBytes())
                        + (fieldFloors == null ? 0 : fieldFloors.estimateSizeBytes());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt((promise.isNone() ? 0 : PROMISE_FLAG)
                | (writeInfo == null ? 0 : WRITE_INFO_FLAG)
                | (history == null ? 0 : HISTORY_FLAG)
                | (valueType == ValueType.HASH ? HASH_FLAG : 0)
                | (fieldFloors == null ? 0 : FIELD_FLOORS_FLAG));
        if (!promise.isNone()) {
            promise.encode(writer);
        }
        if (writeInfo != null) {
            writeInfo.encode(writer, promise.timestampMicros());
        }
        if (history != null) {
            history.encode(writer, promise.timestampMicros());
        }
        if (fieldFloors != null) {
            fieldFloors.encode(writer);
        }
    }
}
