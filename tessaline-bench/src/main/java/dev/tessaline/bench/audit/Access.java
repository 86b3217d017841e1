package dev.tessaline.bench.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.checker.conditional.KeyCommand;
import org.jspecify.annotations.Nullable;

/**
 * A read or write of one key. A delete is a write of {@link #ABSENT}.
 *
 * @param digest the hash of the value's {@linkplain ValueNames origin}, {@link #ABSENT} or {@link #PRESENT}
 * @param expiresAtMillis the expiry of a written value, or {@link #NO_TIME}
 * @param eventTimeMillis the event time of a report, or {@link #NO_TIME}
 * @param update the command, unless it is a DEL, or a plain write that {@code digest} describes
 */
record Access(
        String key,
        Type type,
        long digest,
        long expiresAtMillis,
        long eventTimeMillis,
        @Nullable KeyCommand update) {
    static final long ABSENT = 0;

    /** The result of a read that shows only that the key has a value, as SCAN does. */
    static final long PRESENT = 1;

    static final long NO_TIME = -1;

    enum Type {
        READ,
        WRITE,
        /** SETNEWER. */
        REPORT,
        /** INCRBY, APPEND or RESETEVENTTIME, which keep the origin of the value. */
        UPDATE
    }

    Access(String key, Type type, long digest, long expiresAtMillis, long eventTimeMillis) {
        this(key, type, digest, expiresAtMillis, eventTimeMillis, null);
    }

    static Access createRead(String key, long digest) {
        return new Access(key, Type.READ, digest, NO_TIME, NO_TIME);
    }

    static Access createWrite(String key, long digest) {
        return new Access(key, Type.WRITE, digest, NO_TIME, NO_TIME);
    }

    static long computeDigest(byte @Nullable [] value) {
        return value == null ? ABSENT : Hashing.komihash5_0().hashBytesToLong(value);
    }

    boolean hasExpiry() {
        return expiresAtMillis != NO_TIME;
    }

    /** Returns whether this write can be the reason that a later read finds no value. */
    boolean canRemoveValue() {
        return (type == Type.WRITE || type == Type.REPORT) && (digest == ABSENT || hasExpiry());
    }
}
