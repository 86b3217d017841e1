package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * The progress of tombstone purging in one copy of a token. A purge round has a number, which is at least the timestamp
 * of each of its tombstones, and takes each of the three replicas through {@code promise}, {@code horizon} and {@code
 * floor}. No replica takes a step before all three have taken the previous one.
 *
 * <p>Invariant: if a round purges a tombstone anywhere, then no copy whose horizon has reached that round holds an older
 * record of the key. Until its floor reaches the round, the copy holds the tombstone. From then on it admits only
 * records that are newer than the floor, or that were read from a copy whose horizon had reached the floor. Every
 * voting owner's horizon is at least every floor, so a copy with a lower horizon is an old disk or a leftover.
 *
 * @param promise the highest round whose tombstones this copy stored; it takes part in no round up to this one again
 * @param horizon the highest round whose tombstones all three replicas stored
 * @param floor the highest round whose tombstones this copy may have erased
 * @param partial whether the copy took over its floor while empty, and has not merged a whole snapshot since
 */
public record PurgeBounds(long promise, long horizon, long floor, boolean partial) implements Encodable {
    public static final PurgeBounds INITIAL = new PurgeBounds(0, 0, 0, false);

    public PurgeBounds {
        if (floor < 0 || floor > horizon || horizon > promise) {
            throw new IllegalArgumentException(
                    "expected 0 <= floor <= horizon <= promise, got %d, %d and %d".formatted(floor, horizon, promise));
        }
    }

    /** Returns the bounds of an empty copy that is about to be filled from a copy with {@code floor}. */
    public static PurgeBounds createForEmptyCopy(long floor) {
        return new PurgeBounds(floor, floor, floor, floor > 0);
    }

    public static PurgeBounds decode(WireReader reader) {
        return new PurgeBounds(reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    public PurgeBounds raisePromise(long round) {
        return new PurgeBounds(Math.max(promise, round), horizon, floor, partial);
    }

    public PurgeBounds raiseHorizon(long round) {
        return new PurgeBounds(promise, Math.max(horizon, round), floor, partial);
    }

    public PurgeBounds raiseFloor(long round) {
        return new PurgeBounds(promise, horizon, Math.max(floor, round), partial);
    }

    /** Returns the bounds of this copy after it has merged every record of a copy with the bounds {@code source}. */
    public PurgeBounds inheritFrom(PurgeBounds source) {
        return source.partial
                ? this
                : new PurgeBounds(
                        Math.max(promise, source.promise),
                        Math.max(horizon, source.horizon),
                        Math.max(floor, source.floor),
                        false);
    }

    /** Returns whether this copy may hold a record whose tombstone the copy with the bounds {@code other} erased. */
    public boolean predatesPurgeOf(PurgeBounds other) {
        return horizon < other.floor;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(promise);
        writer.writeVarLong(horizon);
        writer.writeVarLong(floor);
        writer.writeBoolean(partial);
    }
}
