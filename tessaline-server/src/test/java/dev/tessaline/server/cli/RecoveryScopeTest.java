package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.RangeListDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryScopeTest {
    private static final RangeSet FIRST_RANGES = RangeSet.of(new TokenRange(0, 9));
    private static final RangeSet SECOND_RANGES = RangeSet.of(new TokenRange(20, 29));

    private final List<RangeSet> requests = new ArrayList<>();
    private RangeSet unavailableRanges = FIRST_RANGES;

    @Test
    void laterLossOfOtherRangesIsNotRequested() {
        RecoveryScope scope = createScope();
        unavailableRanges = FIRST_RANGES.union(SECOND_RANGES);

        scope.dropAvailableRanges();
        scope.requestRecovery();

        assertThat(requests).containsExactly(FIRST_RANGES);
    }

    @Test
    void secondLossOfARecoveredRangeIsNotRequested() {
        RecoveryScope scope = createScope();
        unavailableRanges = RangeSet.EMPTY;
        scope.dropAvailableRanges();
        unavailableRanges = FIRST_RANGES;

        scope.dropAvailableRanges();
        scope.requestRecovery();

        assertThat(requests).isEmpty();
    }

    @Test
    void manyRangesAreRequestedInPartsBelowTheCommandLimit() {
        unavailableRanges = RangeSet.of(LongStream.range(0, 20_000)
                .mapToObj(index -> new TokenRange(2 * index, 2 * index))
                .toList());

        createScope().requestRecovery();

        List<RangeListDocument> documents =
                requests.stream().map(RangeListDocument::of).toList();
        assertThat(documents).allMatch(document -> document.ranges().length() < 200 << 10);
        assertThat(documents.stream().map(RangeListDocument::decodeRanges).reduce(RangeSet::union))
                .contains(unavailableRanges);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "not base64", "AQ==", "/////wc="})
    void malformedRangesAreRejected(String text) {
        assertThatThrownBy(() -> new RangeListDocument(text).decodeRanges())
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("PLAN_RECOVER");
    }

    private RecoveryScope createScope() {
        return new RecoveryScope(() -> unavailableRanges, requests::add);
    }
}
