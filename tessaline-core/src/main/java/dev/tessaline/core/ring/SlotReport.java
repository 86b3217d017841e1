package dev.tessaline.core.ring;

import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * What a process says about the hash slots that it can coordinate. A gossiped hint.
 *
 * @param share how much of its usual load it accepts, from 0 to {@link #FULL_SHARE}
 * @param missingBounds the runs of slots whose target it is, but on which it does not vote yet: ascending pairs of a first slot
 *     and an exclusive end
 */
public record SlotReport(int share, List<Integer> missingBounds) implements Encodable {
    public static final int FULL_SHARE = 64;
    /** Keeps a gossip entry within one datagram. */
    public static final int MAX_RUN_COUNT = 80;

    public static final SlotReport SERVING = new SlotReport(FULL_SHARE, List.of());
    private static final SlotReport JOINING = of(0, RangeSet.ALL);

    public SlotReport {
        Arguments.checkRange("share", share, 0, FULL_SHARE);
        missingBounds = List.copyOf(missingBounds);
    }

    /** If {@code missingRanges} have too many runs, the last one extends over all further slots. */
    public static SlotReport of(int share, RangeSet missingRanges) {
        BitSet slots = new BitSet();
        for (TokenRange range : missingRanges.getRanges()) {
            slots.set(KeyTokens.getSlot(range.first()), KeyTokens.getSlot(range.last()) + 1);
        }
        List<Integer> bounds = new ArrayList<>();
        for (int first = slots.nextSetBit(0); first >= 0; first = slots.nextSetBit(bounds.getLast())) {
            bounds.add(first);
            bounds.add(bounds.size() == 2 * MAX_RUN_COUNT - 1 ? slots.length() : slots.nextClearBit(first));
        }
        return new SlotReport(share, bounds);
    }

    /** Returns what is assumed of {@code member} until it reports. */
    public static SlotReport getDefault(Member member) {
        return member.state() == NodeState.JOINING ? JOINING : SERVING;
    }

    public static SlotReport decode(WireReader reader) {
        int share = reader.readVarInt(FULL_SHARE);
        int boundCount = 2 * reader.readVarInt(MAX_RUN_COUNT);
        List<Integer> bounds = new ArrayList<>();
        while (bounds.size() < boundCount) {
            bounds.add((bounds.isEmpty() ? 0 : bounds.getLast()) + reader.readVarInt(KeyTokens.SLOT_COUNT));
        }
        return new SlotReport(share, bounds);
    }

    public boolean isMissing(int slot) {
        int index = Collections.binarySearch(missingBounds, slot);
        int passedBoundCount = index >= 0 ? index + 1 : -index - 1;
        return passedBoundCount % 2 == 1;
    }

    /** Writes varints: the share, the number of runs, and each bound's distance from the previous one. */
    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(share);
        writer.writeVarInt(missingBounds.size() / 2);
        int previous = 0;
        for (int bound : missingBounds) {
            writer.writeVarInt(bound - previous);
            previous = bound;
        }
    }
}
