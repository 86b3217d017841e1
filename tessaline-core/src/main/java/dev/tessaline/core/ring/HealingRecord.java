package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.Comparator;

/**
 * A member's part of the gossiped state of healing.
 *
 * @param predecessor the member whose tokens this JOINING member has taken as a spare, or {@link NodeId#NONE}
 * @param predecessorEpoch the {@linkplain Member#getExclusionEpoch exclusion epoch} of that member at that time
 * @param exclusionMinute the Unix minute at which healing last excluded this member
 * @param exclusionCount the exclusions up to that one, each within a day of the one before
 * @param pauseSequence orders the commands to pause and resume; that of the last one that this member was given, or 0
 * @param paused whether that command was a pause
 * @param yielding whether this successor asks to be replaced, because its disk is too small for its rebuild
 */
public record HealingRecord(
        NodeId predecessor,
        int predecessorEpoch,
        int exclusionMinute,
        int exclusionCount,
        long pauseSequence,
        boolean paused,
        boolean yielding)
        implements Encodable {
    public static final HealingRecord NONE = new HealingRecord(NodeId.NONE, 0, 0, 0, 0, false, false);

    /** The greatest record in this order says whether healing is paused. A pause wins over a concurrent resume. */
    public static final Comparator<HealingRecord> PAUSE_ORDER =
            Comparator.comparingLong(HealingRecord::pauseSequence).thenComparing(HealingRecord::paused);

    private static final long MINUTES_PER_DAY = Duration.ofDays(1).toMinutes();

    static HealingRecord decode(WireReader reader) {
        return new HealingRecord(
                NodeId.decode(reader),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    /** Returns the number of this member's exclusions that count against the daily limit at {@code nowMinute}. */
    public int countRecentExclusions(int nowMinute) {
        return Math.abs((long) nowMinute - exclusionMinute) < MINUTES_PER_DAY ? exclusionCount : 0;
    }

    public HealingRecord withPause(long newSequence, boolean newPaused) {
        return new HealingRecord(
                predecessor, predecessorEpoch, exclusionMinute, exclusionCount, newSequence, newPaused, yielding);
    }

    public HealingRecord asYielding() {
        return new HealingRecord(
                predecessor, predecessorEpoch, exclusionMinute, exclusionCount, pauseSequence, paused, true);
    }

    HealingRecord withPredecessor(NodeId id, int epoch) {
        return new HealingRecord(id, epoch, exclusionMinute, exclusionCount, pauseSequence, paused, false);
    }

    HealingRecord withExclusion(int nowMinute) {
        return new HealingRecord(
                NodeId.NONE, 0, nowMinute, countRecentExclusions(nowMinute) + 1, pauseSequence, paused, false);
    }

    HealingRecord withLaterPauseOf(HealingRecord other) {
        return PAUSE_ORDER.compare(other, this) > 0 ? withPause(other.pauseSequence, other.paused) : this;
    }

    @Override
    public void encode(WireWriter writer) {
        predecessor.encode(writer);
        writer.writeVarInt(predecessorEpoch);
        writer.writeVarInt(exclusionMinute);
        writer.writeVarInt(exclusionCount);
        writer.writeVarLong(pauseSequence);
        writer.writeBoolean(paused);
        writer.writeBoolean(yielding);
    }
}
