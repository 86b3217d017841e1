package dev.tessaline.core.replication;

import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireWriter;
import java.util.OptionalLong;

/**
 * RESETEVENTTIME: lowers a floor that wrong clocks have put ahead to the present, and keeps the value. The number is 1
 * if it did. It always proposes, because a report history can still revoke a pending erasure, and with it the loss of
 * the floor that a mere read has seen.
 */
public enum ResetEventTime implements KeyUpdate, Encodable {
    INSTANCE;

    /** Exceeds the distance by which the time of a coordinator can validly be ahead of that of another. */
    private static final long MAX_WRITE_LEAD_MILLIS =
            ClusterClock.MAX_WRITER_SKEW_MICROS / 1000 + ClusterClock.TOLERANCE.toMillis();

    /** Returns whether nothing tells if a report below the floor of {@code info} is earlier than the key's last write. */
    public static boolean hasWrongFloor(WriteInfo info, UpdateTime time) {
        return info.getFloorMillis() > time.maxValidFloorMillis()
                || (!info.floorSetByReport() && isAhead(info.getFloorMillis(), time.now()));
    }

    /** Like the other {@code hasWrongFloor}, also for a field that was written under wrong clocks after a future report of another. */
    public static boolean hasWrongFloor(KeyState state, UpdateTime time) {
        return hasWrongFloor(state.getWriteInfo(), time)
                || (isHashWrittenAhead(state, time) && isAhead(state.readHash().getMaxWriteFloorMillis(), time.now()));
    }

    /** Returns whether {@code newHash} may still have a wrong floor of {@code state}. */
    static boolean keepsWrongFloor(KeyState state, HashFields newHash, UpdateTime time) {
        return (hasWrongFloor(state.getWriteInfo(), time) || isHashWrittenAhead(state, time))
                && isAhead(newHash.getMaxWriteFloorMillis(), time.now());
    }

    /** The write time of a hash is a cluster time, never an event time. */
    private static boolean isHashWrittenAhead(KeyState state, UpdateTime time) {
        return state.isHash() && isAhead(state.getWriteInfo().writeTimeMicros() / 1000, time.now());
    }

    /** Returns the error of a report that {@code state} ignores, if its floor is wrong, and otherwise {@code result}. */
    public static UpdateResult refuseBelowWrongFloor(KeyState state, UpdateTime time, UpdateResult result) {
        return hasWrongFloor(state, time) ? UpdateResult.ofError(describeWrongFloor(state.getWriteInfo())) : result;
    }

    /** Returns whether a blind record of {@code version} may have a wrong floor. Only its extension can tell. */
    static boolean mayBeWrongFloor(Version version, UpdateTime time) {
        long floorMillis = version.timestampMicros() / 1000;
        boolean validReport =
                version.isReport() && !version.isRestoredReport() && floorMillis <= time.maxValidFloorMillis();
        return !validReport && isAhead(floorMillis, time.now());
    }

    public static String describeWrongFloor(WriteInfo info) {
        return ("the key ignores reports up to %d ms, which wrong clocks have put ahead of cluster time, so this report cannot be"
                        + " ordered. If the nodes' clocks are correct now, run RESETEVENTTIME on the key")
                .formatted(info.getFloorMillis());
    }

    /** Returns whether no write before {@code now} has validly been made at {@code timeMillis}. */
    private static boolean isAhead(long timeMillis, TimeBounds now) {
        return timeMillis > now.getLatestMillis() + MAX_WRITE_LEAD_MILLIS;
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        WriteInfo info = state.getWriteInfo();
        if (!hasWrongFloor(state, time)) {
            return UpdateResult.ofChange(state, 0);
        }
        // An event time above the floor would still reject RESTOREREPORT and imports.
        boolean keepsEventTime = info.eventTimeMillis().orElse(Long.MAX_VALUE) <= time.getMillis();
        var reset = new WriteInfo(
                Version.createFloor(time.getMicros()),
                false,
                keepsEventTime ? info.eventTimeMillis() : OptionalLong.empty(),
                Math.min(info.writeTimeMicros(), time.getMicros()),
                info.replacedWriteTimeMicros());
        KeyState newState = state;
        if (state.isHash()) {
            HashFields hash = state.readHash();
            hash.lowerTimes(time.getMillis());
            newState = state.withHash(hash, state.getExpiresAtMillis(), time);
        }
        return UpdateResult.ofChange(newState.withWriteInfo(reset), 1);
    }

    @Override
    public boolean dependsOnFloor() {
        return true;
    }

    @Override
    public void encode(WireWriter writer) {}
}
