package dev.tessaline.core.store;

/**
 * The command that created a {@link Version}, and what the version knows of its key's reports, the records of SETNEWER. It is
 * encoded in the write id:
 *
 * <pre>
 * 1...                  REPORT
 * 0111111111111111...   AFTER_REPORT
 * 0111111111111110...0  PLAIN
 * 0111111111111110...1  MERGED_WITH_REPORT, so no other version lies between the two forms of a write
 * anything else         LEGACY
 * </pre>
 */
public enum WriteKind {
    /** A SETNEWER or RESTOREREPORT. */
    REPORT(Long.MIN_VALUE, Long.MIN_VALUE),
    /** A SET or DEL whose query found a report history. */
    AFTER_REPORT(0xFFFFL << 48, 0x7FFFL << 48),
    /** A SET or DEL without a report history so far. */
    PLAIN((0xFFFFL << 48) | 1, 0x7FFEL << 48),
    /** A {@link #PLAIN} write that has inherited a report history from a record that it superseded on a replica. */
    MERGED_WITH_REPORT((0xFFFFL << 48) | 1, (0x7FFEL << 48) | 1),
    /** A SET or DEL by a release before 0.3.0. It has no report history, and no bit to inherit one. */
    LEGACY(0, 0);

    private final long mask;
    private final long bits;

    WriteKind(long mask, long bits) {
        this.mask = mask;
        this.bits = bits;
    }

    static WriteKind fromWriteId(long writeId) {
        if (REPORT.isKindOf(writeId)) {
            return REPORT;
        }
        if (PLAIN.isKindOf(writeId)) {
            return PLAIN;
        }
        if (AFTER_REPORT.isKindOf(writeId)) {
            return AFTER_REPORT;
        }
        return MERGED_WITH_REPORT.isKindOf(writeId) ? MERGED_WITH_REPORT : LEGACY;
    }

    /** Returns a write id of this kind whose remaining bits are those of {@code uniqueBits}. */
    public long createWriteId(long uniqueBits) {
        return bits | (uniqueBits & ~mask);
    }

    private boolean isKindOf(long writeId) {
        return (writeId & mask) == bits;
    }
}
