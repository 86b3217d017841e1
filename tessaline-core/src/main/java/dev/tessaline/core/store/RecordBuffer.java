package dev.tessaline.core.store;

import dev.tessaline.core.ring.KeyTokens;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A reusable key and its record. Not thread-safe.
 *
 * <p>A small value is copied into an array that this buffer reuses. A large one has an array of its exact size, which nobody
 * modifies once it is filled, so buffers share it instead of copying it.
 */
public final class RecordBuffer {
    public static final int MAX_REUSED_VALUE_BYTES = 4096;

    /** The value length of a tombstone. */
    public static final int TOMBSTONE = -1;

    /** The value length of a key without a record. */
    public static final int ABSENT = -2;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int VALUE_ALIGNMENT_BYTES = 512;
    private static final byte[] NO_BYTES = {};

    private long token;
    private byte[] key = NO_BYTES;
    private int keyLength;
    private long timestampMicros;
    private long writeId;
    private long expiresAtMillis;
    private RecordExtension extension = RecordExtension.NONE;
    private int valueLength = ABSENT;
    private boolean valueLoaded;
    private byte[] reusedValue = NO_BYTES;
    private byte @Nullable [] sharedValue;

    public static RecordBuffer of(Key key, @Nullable VersionedValue record) {
        var buffer = new RecordBuffer();
        buffer.setKey(key);
        buffer.setRecord(record);
        return buffer;
    }

    /** Returns the array into whose start the caller copies a key of {@code length} bytes, before it sets the token. */
    public byte[] prepareKey(int length) {
        if (key.length < length) {
            key = new byte[length];
        }
        keyLength = length;
        return key;
    }

    /** Returns the size of the arrays that this buffer keeps for later keys and values. */
    public int getCapacityBytes() {
        return key.length + reusedValue.length;
    }

    /** Sets the token from the bytes of the key. */
    public void computeToken() {
        token = KeyTokens.computeToken(key, keyLength);
    }

    public void setToken(long newToken) {
        token = newToken;
    }

    public void setKey(long newToken, byte[] source, int offset, int length) {
        token = newToken;
        System.arraycopy(source, offset, prepareKey(length), 0, length);
    }

    public void setKey(Key source) {
        setKey(source.getToken(), source.getBytes(), 0, source.getBytes().length);
    }

    public void copyKey(RecordBuffer source) {
        setKey(source.token, source.key, 0, source.keyLength);
    }

    public long getToken() {
        return token;
    }

    /** Returns an array that starts with the key. */
    public byte[] getKeyBytes() {
        return key;
    }

    public int getKeyLength() {
        return keyLength;
    }

    public boolean hasSameKey(RecordBuffer other) {
        return token == other.token && Arrays.equals(key, 0, keyLength, other.key, 0, other.keyLength);
    }

    public Key toKey() {
        return new Key(token, Arrays.copyOf(key, keyLength));
    }

    /** Removes the record, and with it the reference to a large value. */
    public void setAbsent() {
        setHeader(0, 0, VersionedValue.NO_EXPIRY, ABSENT);
    }

    /** Sets a record without an extension, whose value is not loaded. {@code newValueLength} may be {@link #TOMBSTONE} or {@link #ABSENT}. */
    public void setHeader(long newTimestampMicros, long newWriteId, long newExpiresAtMillis, int newValueLength) {
        setVersion(newTimestampMicros, newWriteId, newExpiresAtMillis);
        valueLength = newValueLength;
        valueLoaded = false;
        dropSharedValue();
    }

    /** Sets a record whose value is not loaded and counts as empty; null means that the key has none. */
    public void setHeader(@Nullable RecordHeader header) {
        if (header == null) {
            setAbsent();
        } else {
            Version version = header.version();
            setHeader(
                    version.timestampMicros(),
                    version.writeId(),
                    header.expiresAtMillis(),
                    header.tombstone() ? TOMBSTONE : 0);
            setExtension(header.extension());
        }
    }

    /** Sets the version and the expiry, removes the extension, and keeps the value. */
    public void setVersion(long newTimestampMicros, long newWriteId, long newExpiresAtMillis) {
        timestampMicros = newTimestampMicros;
        writeId = newWriteId;
        expiresAtMillis = newExpiresAtMillis;
        setExtension(RecordExtension.NONE);
    }

    /** Must follow the call that sets the version. */
    @SuppressWarnings("ReferenceEquality") // The test avoids the collector's store barrier.
    public void setExtension(RecordExtension newExtension) {
        if (extension != newExtension) {
            extension = newExtension;
        }
    }

    /** Copies the record of {@code source} without its key, and leaves the value not loaded. */
    public void copyHeader(RecordBuffer source) {
        RecordExtension sourceExtension = source.extension;
        setHeader(source.timestampMicros, source.writeId, source.expiresAtMillis, source.valueLength);
        setExtension(sourceExtension);
    }

    /** Returns the array into whose start the caller copies a value of {@code length} bytes. */
    public byte[] prepareValue(int length) {
        if (length > MAX_REUSED_VALUE_BYTES) {
            byte[] value = new byte[length];
            shareValue(value);
            return value;
        }
        if (reusedValue.length < length) {
            reusedValue = new byte[Math.ceilDiv(length, VALUE_ALIGNMENT_BYTES) * VALUE_ALIGNMENT_BYTES];
        }
        markValueLoaded(length);
        return reusedValue;
    }

    /** Sets the value to {@code length} bytes of {@code source}. Most buffers hold only one, whose array has its exact size. */
    public void copyValue(byte[] source, int offset, int length) {
        if (reusedValue.length == 0 && length <= MAX_REUSED_VALUE_BYTES) {
            // Unlike a new array, a copy is not zeroed first.
            reusedValue = Arrays.copyOfRange(source, offset, offset + length);
            markValueLoaded(length);
        } else {
            System.arraycopy(source, offset, prepareValue(length), 0, length);
        }
    }

    private void markValueLoaded(int length) {
        valueLength = length;
        valueLoaded = true;
        dropSharedValue();
    }

    /** Makes all of {@code value}, which nobody modifies, the value. */
    public void shareValue(byte[] value) {
        sharedValue = value;
        valueLength = value.length;
        valueLoaded = true;
    }

    /** Copies the record of {@code source} without its key. */
    public void copyRecord(RecordBuffer source) {
        copyHeader(source);
        if (source.sharedValue != null) {
            shareValue(source.sharedValue);
        } else if (source.valueLoaded) {
            copyValue(source.reusedValue, 0, valueLength);
        }
    }

    /** Sets the record; null means that the key has none. */
    public void setRecord(@Nullable VersionedValue record) {
        if (record == null) {
            setAbsent();
            return;
        }
        setHeader(record.version().timestampMicros(), record.version().writeId(), record.expiresAtMillis(), TOMBSTONE);
        setExtension(record.extension());
        if (record.value() != null) {
            shareValue(record.value());
        }
    }

    /** Sets the record, whose value counts as not loaded if it has more than {@code maxValueBytes}. */
    public void setRecord(@Nullable VersionedValue record, int maxValueBytes) {
        setRecord(record);
        if (valueLength > maxValueBytes) {
            copyHeader(this);
        }
    }

    public boolean isAbsent() {
        return valueLength == ABSENT;
    }

    public boolean isTombstone() {
        return valueLength == TOMBSTONE;
    }

    /** See {@link VersionedValue#isPlaceholder}. */
    public boolean isPlaceholder() {
        return isTombstone() && timestampMicros == 0 && writeId == 0;
    }

    public RecordExtension getExtension() {
        return extension;
    }

    public Version getPromise() {
        return extension.promise();
    }

    public boolean hasOpenPromise() {
        return !getPromise().isNone() && extension.hasOpenPromise(getVersion());
    }

    public OptionalLong getEventTimeMillis() {
        return extension.getEventTimeMillis(getVersion());
    }

    public boolean isPermanentTombstone() {
        return isTombstone() && getVersion().hasReportHistory();
    }

    /** Returns whether the record has a value, loaded or not. */
    public boolean hasValue() {
        return valueLength >= 0;
    }

    public boolean isHash() {
        return hasValue() && extension.valueType() == ValueType.HASH;
    }

    public boolean isString() {
        return hasValue() && extension.valueType() == ValueType.STRING;
    }

    public boolean hasValueWithin(int maxValueBytes) {
        return hasValue() && valueLength <= maxValueBytes;
    }

    public boolean isValueLoaded() {
        return valueLoaded;
    }

    /** Returns whether {@link #getValueBytes} is exactly the value and never changes, so that it may be retained. */
    public boolean isValueShared() {
        return sharedValue != null;
    }

    /** Returns an array that starts with the value, if that is loaded. */
    public byte[] getValueBytes() {
        return sharedValue != null ? sharedValue : reusedValue;
    }

    /** Returns the length of the value, {@link #TOMBSTONE} or {@link #ABSENT}. */
    public int getValueLength() {
        return valueLength;
    }

    public long getTimestampMicros() {
        return timestampMicros;
    }

    public long getWriteId() {
        return writeId;
    }

    public long getExpiresAtMillis() {
        return expiresAtMillis;
    }

    public Version getVersion() {
        return new Version(timestampMicros, writeId);
    }

    /** Returns an immutable copy of the key and header, or null if there is no record. */
    public @Nullable RecordHeader toHeader() {
        return toHeader(toKey());
    }

    /** Like {@link #toHeader()}, for a caller that has the immutable key. */
    public @Nullable RecordHeader toHeader(Key immutableKey) {
        return isAbsent()
                ? null
                : new RecordHeader(immutableKey, getVersion(), isTombstone(), expiresAtMillis, extension);
    }

    /** Returns an immutable copy of the record, or null if there is none. A value that is not loaded becomes empty. */
    public @Nullable VersionedValue toRecord() {
        if (!hasValue()) {
            return isAbsent() ? null : new VersionedValue(getVersion(), null, expiresAtMillis, extension);
        }
        return new VersionedValue(getVersion(), toValue(), expiresAtMillis, extension);
    }

    /** Returns an array that holds exactly the value and never changes. It is empty if the value is not loaded. */
    public byte[] toValue() {
        return sharedValue != null ? sharedValue : Arrays.copyOf(reusedValue, valueLoaded ? valueLength : 0);
    }

    /** Returns whether this record, which is not absent, replaces that of {@code other} under the {@link MergeRule}. */
    public boolean supersedes(RecordBuffer other) {
        long endMillis = MergeRule.getEndMillis(isTombstone(), expiresAtMillis);
        long otherEndMillis = MergeRule.getEndMillis(other.isTombstone(), other.expiresAtMillis);
        // Replicas mostly hold the same record, which needs no version objects.
        boolean same =
                timestampMicros == other.timestampMicros && writeId == other.writeId && endMillis == otherEndMillis;
        if (other.isAbsent() || !same) {
            return other.isAbsent()
                    || MergeRule.supersedes(getVersion(), endMillis, other.getVersion(), otherEndMillis);
        }
        return valueLoaded && other.valueLoaded && needsValueComparison(other) && compareValue(other) > 0;
    }

    /** Returns whether this is the value of a {@linkplain Version#isRestoredReport restored report}, which its header does not identify. */
    public boolean isRestoredValue() {
        return hasValue() && Version.isRestoredReport(timestampMicros, writeId);
    }

    /** Returns whether only the values can decide between this record and that of {@code other}. */
    public boolean needsValueComparison(RecordBuffer other) {
        return timestampMicros == other.timestampMicros
                && writeId == other.writeId
                && expiresAtMillis == other.expiresAtMillis
                && isRestoredValue()
                && other.hasValue();
    }

    /** Returns whether both records have a loaded value, and these are equal. */
    public boolean hasSameValue(RecordBuffer other) {
        return valueLoaded && other.valueLoaded && compareValue(other) == 0;
    }

    private int compareValue(RecordBuffer other) {
        return Arrays.compareUnsigned(getValueBytes(), 0, valueLength, other.getValueBytes(), 0, other.valueLength);
    }

    /** Returns whether merging this record changes {@code present}: it replaces it, or gives it a report history or a higher promise. */
    public boolean changes(RecordBuffer present) {
        return supersedes(present)
                || present.getVersion().inheritsReportHistory(getVersion())
                || extension.raisesPromiseOf(present.extension);
    }

    /** Reads each cache line of the key and of a small value, and returns a meaningless sum. */
    public int prefetchValue() {
        int sum = key.length;
        for (int offset = Math.min(valueLength, reusedValue.length) - 1; offset > 0; offset -= CACHE_LINE_BYTES) {
            sum += reusedValue[offset];
        }
        return sum;
    }

    private void dropSharedValue() {
        // The test avoids the collector's store barrier.
        if (sharedValue != null) {
            sharedValue = null;
        }
    }
}
