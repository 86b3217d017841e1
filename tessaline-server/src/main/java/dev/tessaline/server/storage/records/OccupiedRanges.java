package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.cold.ScanKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds where in the ring a node has records, for a node whose metadata no longer says so. */
public final class OccupiedRanges {
    /** Each range costs the ownership protocol a descriptor, so only this many of the widest empty ranges are left out. */
    private static final int MAX_GAP_COUNT = 256;

    private OccupiedRanges() {}

    /** Returns ranges of whole hash slots that contain every record. */
    public static RangeSet findRanges(RecordDatabase records) throws IOException {
        List<TokenRange> emptySlots = new ArrayList<>();
        collectEmptySlots(records, 0, KeyTokens.SLOT_COUNT, emptySlots);
        return RangeSet.of(RangeSet.of(emptySlots).getRanges().stream()
                        .sorted(Comparator.comparingDouble(TokenRange::getRingFraction)
                                .reversed())
                        .limit(MAX_GAP_COUNT)
                        .toList())
                .complement();
    }

    private static void collectEmptySlots(
            RecordDatabase records, int firstSlot, int slotCount, List<TokenRange> emptySlots) throws IOException {
        var range = new TokenRange(
                KeyTokens.getSlotRange(firstSlot).first(),
                KeyTokens.getSlotRange(firstSlot + slotCount - 1).last());
        if (records.scan(ScanKind.HEADERS, range, null, 1).items().isEmpty()) {
            emptySlots.add(range);
        } else if (slotCount > 1) {
            collectEmptySlots(records, firstSlot, slotCount / 2, emptySlots);
            collectEmptySlots(records, firstSlot + slotCount / 2, slotCount / 2, emptySlots);
        }
    }
}
