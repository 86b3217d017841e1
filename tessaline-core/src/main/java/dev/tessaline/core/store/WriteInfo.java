package dev.tessaline.core.store;

import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.OptionalLong;

/**
 * The times of a write. A version only orders records, so that of a proposal says nothing about them.
 *
 * <pre>
 * flags:1 floor writeTime eventTimeMillis:varint? replacedWriteTime?
 * </pre>
 *
 * @param floor the key ignores the reports up to this version. It is at most the record's version.
 * @param floorSetByReport whether the millisecond of the floor is an event time, which may validly be ahead
 * @param eventTimeMillis present for a report
 * @param writeTimeMicros when the value or the expiry was last written, which for a SETNEWER is its event time; 0 for a key without a write
 * @param replacedWriteTimeMicros the time by which a restore selected the record that this one replaced
 */
public record WriteInfo(
        Version floor,
        boolean floorSetByReport,
        OptionalLong eventTimeMillis,
        long writeTimeMicros,
        OptionalLong replacedWriteTimeMicros) {
    /** The state of a key that was never written, or has been forgotten. */
    public static final WriteInfo NONE = ofBlindWrite(Version.NONE);

    private static final int SET_BY_REPORT_FLAG = 1;
    private static final int EVENT_TIME_FLAG = 2;
    private static final int REPLACED_TIME_FLAG = 4;
    private static final long VALUE_TIME_MASK = (1L << Version.EVENT_TIME_BITS) - 1;

    /** Returns what {@code version} implies for a record that states no write info. */
    public static WriteInfo ofBlindWrite(Version version) {
        Version floor = version.withoutFlags();
        OptionalLong eventTimeMillis = floor.getEventTimeMillis();
        return new WriteInfo(
                floor,
                floor.isReport()
                        ? eventTimeMillis.isPresent()
                        : floor.hasReportHistory() && floor.isJustAboveEventTime(),
                eventTimeMillis,
                eventTimeMillis.isPresent() ? eventTimeMillis.getAsLong() * 1000 : floor.timestampMicros(),
                OptionalLong.empty());
    }

    static WriteInfo decode(WireReader reader, long originMicros) {
        int flags = reader.readVarInt(SET_BY_REPORT_FLAG | EVENT_TIME_FLAG | REPLACED_TIME_FLAG);
        Version floor = RelativeTimes.readVersion(reader, originMicros);
        long writeTimeMicros = RelativeTimes.readTime(reader, floor.timestampMicros());
        return new WriteInfo(
                floor,
                (flags & SET_BY_REPORT_FLAG) != 0,
                (flags & EVENT_TIME_FLAG) != 0 ? OptionalLong.of(reader.readVarLong()) : OptionalLong.empty(),
                writeTimeMicros,
                (flags & REPLACED_TIME_FLAG) != 0
                        ? OptionalLong.of(RelativeTimes.readTime(reader, writeTimeMicros))
                        : OptionalLong.empty());
    }

    /** Returns the times after a client has changed only the expiry at {@code timeMicros}. */
    public WriteInfo withWriteTime(long timeMicros) {
        return new WriteInfo(floor, floorSetByReport, eventTimeMillis, timeMicros, OptionalLong.empty());
    }

    /** Returns this floor with the times of {@code other}. */
    public WriteInfo withTimesOf(WriteInfo other) {
        return new WriteInfo(
                floor, floorSetByReport, other.eventTimeMillis, other.writeTimeMicros, other.replacedWriteTimeMicros);
    }

    /**
     * Returns the floor at {@code floorMicros} of a restored string without an event time, which was written at {@code
     * valueTimeMillis}. The write id has that time, and a kind that no other floor has. It orders reports as any floor does.
     */
    public static Version createRestoredFloor(long floorMicros, long valueTimeMillis) {
        long timeMillis = Math.clamp(Math.min(valueTimeMillis, floorMicros / 1000), 0, VALUE_TIME_MASK);
        return new Version(floorMicros, WriteKind.MERGED_WITH_REPORT.createWriteId(timeMillis << 1));
    }

    /** Returns the time of a {@linkplain #createRestoredFloor restored} string. It means nothing for a hash or a report. */
    public OptionalLong getRestoredValueTimeMillis() {
        return floor.getKind() == WriteKind.MERGED_WITH_REPORT
                ? OptionalLong.of((floor.writeId() >> 1) & VALUE_TIME_MASK)
                : OptionalLong.empty();
    }

    public long getFloorMillis() {
        return floor.timestampMicros() / 1000;
    }

    /** Returns whether a key with this floor takes the report of {@code version}. */
    public boolean admitsReport(Version version) {
        return floor.isNone() || version.compareTo(floor) > 0;
    }

    void encode(WireWriter writer, long originMicros) {
        writer.writeVarInt((floorSetByReport ? SET_BY_REPORT_FLAG : 0)
                | (eventTimeMillis.isPresent() ? EVENT_TIME_FLAG : 0)
                | (replacedWriteTimeMicros.isPresent() ? REPLACED_TIME_FLAG : 0));
        RelativeTimes.writeVersion(writer, floor, originMicros);
        RelativeTimes.writeTime(writer, writeTimeMicros, floor.timestampMicros());
        eventTimeMillis.ifPresent(writer::writeVarLong);
        replacedWriteTimeMicros.ifPresent(timeMicros -> RelativeTimes.writeTime(writer, timeMicros, writeTimeMicros));
    }
}
