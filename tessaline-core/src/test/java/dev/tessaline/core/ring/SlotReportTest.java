package dev.tessaline.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.wire.WireReader;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotReportTest {
    @Test
    void survivesEncoding() {
        byte[] bytes = createReport(IntStream.of(0, 7, 8, 16_383)).toBytes();

        SlotReport report = new WireReader(bytes).read(SlotReport::decode);

        assertThat(report.share()).isEqualTo(16);
        assertThat(IntStream.range(0, KeyTokens.SLOT_COUNT).filter(report::isMissing))
                .containsExactly(0, 7, 8, 16_383);
    }

    @Test
    void tooManyRunsStaySmallAndClaimNoMissingSlot() {
        SlotReport report = createReport(IntStream.range(0, 126).map(index -> 130 * index));

        assertThat(report.toBytes().length).isLessThanOrEqualTo(250);
        assertThat(IntStream.range(0, 126)).allMatch(index -> report.isMissing(130 * index));
    }

    private static SlotReport createReport(IntStream missingSlots) {
        return SlotReport.of(
                16, RangeSet.of(missingSlots.mapToObj(KeyTokens::getSlotRange).toList()));
    }
}
