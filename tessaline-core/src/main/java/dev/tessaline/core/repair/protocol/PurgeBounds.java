package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * The progress of tombstone purging in one copy of a token. A purge round has a number, which is at least the timestamp
 * of each of its tombstones, and takes each of the three replicas through {@code promise}, {@code replicatedRound} and {@code
 * purgedRound}. No replica takes a step before all three have taken the previous one.
 *
 * <p>Invariant: if a round purges a tombstone anywhere, then no copy whose replicated round has reached that round holds an older
 * record of the key. Until its purged round reaches the round, the copy holds the tombstone. From then on it admits only
 * records that are newer than the purged round, or that were read from a copy whose replicated round had reached the purged round. Every
 * voting owner's replicated round is at least every purged round, so a copy with a lower replicated round is an old disk or a leftover.
 *
 * @param promise the highest round whose tombstones this copy stored; it takes part in no round up to this one again
 * @param replicatedRound the highest round whose tombstones all three replicas stored
 * @param purgedRound the highest round whose tombstones this copy may have erased
 * @param partial whether the copy took over its purged round while empty, and has not merged a whole snapshot since
 */
public record PurgeBounds(long promise, long replicatedRound, long purgedRound, boolean partial) implements Encodable {
    public static final PurgeBounds INITIAL = new PurgeBounds(0, 0, 0, false);

    /**
     * The bounds of a copy that has lost its bounds but no record. Only a recovery reads it, and keeps all its records. No
     * other copy is partial without a purged round.
     */
    public static final PurgeBounds UNKNOWN = new PurgeBounds(0, 0, 0, true);

    public PurgeBounds {
        if (purgedRound < 0 || purgedRound > replicatedRound || replicatedRound > promise) {
            throw new IllegalArgumentException(
                    "expected 0 <= purgedRound <= replicatedRound <= promise, got %d, %d and %d"
                            .formatted(purgedRound, replicatedRound, promise));
        }
    }

    /** Returns the bounds of an empty copy that is about to be filled from a copy with {@code purgedRound}. */
    public static PurgeBounds createForEmptyCopy(long purgedRound) {
        return new PurgeBounds(purgedRound, purgedRound, purgedRound, purgedRound > 0);
    }

    public static PurgeBounds decode(WireReader reader) {
        return new PurgeBounds(reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    public boolean isUnknown() {
        return partial && purgedRound == 0;
    }

    public PurgeBounds raisePromise(long round) {
        return new PurgeBounds(Math.max(promise, round), replicatedRound, purgedRound, partial && !isUnknown());
    }

    public PurgeBounds raiseReplicatedRound(long round) {
        return new PurgeBounds(promise, Math.max(replicatedRound, round), purgedRound, partial);
    }

    public PurgeBounds raisePurgedRound(long round) {
        return new PurgeBounds(promise, replicatedRound, Math.max(purgedRound, round), partial);
    }

    /** Returns the bounds of this copy after it has merged every record of a copy with the bounds {@code source}. */
    public PurgeBounds inheritFrom(PurgeBounds source) {
        return source.partial
                ? this
                : new PurgeBounds(
                        Math.max(promise, source.promise),
                        Math.max(replicatedRound, source.replicatedRound),
                        Math.max(purgedRound, source.purgedRound),
                        false);
    }

    /** Returns whether this copy may hold a record whose tombstone the copy with the bounds {@code other} erased. */
    public boolean predatesPurgeOf(PurgeBounds other) {
        return replicatedRound < other.purgedRound && !isUnknown();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(promise);
        writer.writeVarLong(replicatedRound);
        writer.writeVarLong(purgedRound);
        writer.writeBoolean(partial);
    }
}
