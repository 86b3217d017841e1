package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.SlotReport;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotHintsTest {
    private final ManualSlotHints first = new ManualSlotHints(0);
    private final ManualSlotHints second = new ManualSlotHints(1);

    @Test
    void nodesThatDisagreeAboutAThirdDoNotRedirectToEachOther() {
        setThirdShare(first, 0);
        setThirdShare(second, 12);

        assertThat(countSlots(slot -> first.getMappedNode(slot).equals(second.address)
                        && second.getMappedNode(slot).equals(first.address)))
                .isPositive();
        assertThat(countSlots(slot -> first.hints.isSettledTarget(slot, second.address)
                        && second.hints.isSettledTarget(slot, first.address)))
                .isZero();
    }

    @Test
    void redirectsToTheNewNodeOfASlotOnceTheMapHasSettled() {
        setThirdShare(first, 0);
        first.runTimers();

        assertThat(countSlots(slot -> first.hints.isSettledTarget(slot, second.address)))
                .isEqualTo(KeyTokens.SLOT_COUNT / 2);
    }

    private static long countSlots(IntPredicate filter) {
        return IntStream.range(0, KeyTokens.SLOT_COUNT).filter(filter).count();
    }

    private static void setThirdShare(ManualSlotHints node, int share) {
        node.view.setSlotReport(2, new SlotReport(share, List.of()));
        node.updateMap();
    }
}
