package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.node.status.RecoveryPlan.MemberCopies;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.EncodedDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryScopeTest {
    private static final RangeSet FIRST_RANGES = RangeSet.of(new TokenRange(0, 9));
    private static final RangeSet SECOND_RANGES = RangeSet.of(new TokenRange(20, 29));
    private static final NodeId NODE_ID = new NodeId(1);

    private final List<RecoveryRequest> requests = new ArrayList<>();
    private final RecoveryScope scope = new RecoveryScope(requests::add);

    /** Returns a plan in which a1 answers. A {@code provedPredecessorId} of 0 stands for a start without a proof. */
    static RecoveryPlan createPlan(long processId, long provedPredecessorId, long position, boolean isSource) {
        ProcessRef predecessor =
                provedPredecessorId == 0 ? ProcessRef.NONE : new ProcessRef(NODE_ID, provedPredecessorId);
        return new RecoveryPlan(
                FIRST_RANGES,
                List.of(new MemberCopies(
                        "a1", new ProcessRef(NODE_ID, processId), predecessor, position, isSource, false)));
    }

    @Test
    void laterLossOfOtherRangesIsNotRequested() {
        scope.applyPlan(new RecoveryPlan(FIRST_RANGES, List.of()));
        scope.applyPlan(new RecoveryPlan(FIRST_RANGES.union(SECOND_RANGES), List.of()));

        scope.requestRecovery();

        assertThat(requests).extracting(RecoveryRequest::ranges).containsExactly(FIRST_RANGES);
    }

    @Test
    void secondLossOfARecoveredRangeIsNotRequested() {
        for (RangeSet ranges : List.of(FIRST_RANGES, RangeSet.EMPTY, FIRST_RANGES)) {
            scope.applyPlan(new RecoveryPlan(ranges, List.of()));
        }

        scope.requestRecovery();

        assertThat(requests).isEmpty();
    }

    /** The cases are a wiped disk, a reboot, an unobserved process in between, and a restored snapshot of the machine's memory. */
    @ParameterizedTest
    @CsvSource({"2, 0, 0, false", "2, 0, 200, true", "3, 2, 200, true", "1, 0, 99, true"})
    void failsIfASourceMayHaveLostWrites(long processId, long provedPredecessorId, long position, boolean isSource) {
        scope.applyPlan(createPlan(1, 0, 100, true));
        scope.applyPlan(new RecoveryPlan(FIRST_RANGES, List.of()));

        assertThatThrownBy(() -> scope.applyPlan(createPlan(processId, provedPredecessorId, position, isSource)))
                .hasMessageContaining("a1 restarted after this command began");
    }

    @Test
    void requestNamesTheLastProcessOfASourceThatHasRestartedWithProofs() {
        scope.applyPlan(createPlan(1, 0, 100, true));
        scope.applyPlan(createPlan(2, 1, 100, true));
        scope.applyPlan(createPlan(3, 2, 150, true));
        scope.applyPlan(new RecoveryPlan(FIRST_RANGES, List.of()));

        scope.requestRecovery();

        assertThat(scope.hasUnprovedRestart()).isFalse();
        assertThat(requests).containsExactly(new RecoveryRequest(FIRST_RANGES, List.of(new ProcessRef(NODE_ID, 3))));
    }

    @Test
    void manyRangesAreRequestedInPartsBelowTheCommandLimit() {
        RangeSet ranges = RangeSet.of(LongStream.range(0, 20_000)
                .mapToObj(index -> new TokenRange(2 * index, 2 * index))
                .toList());
        List<MemberCopies> members = LongStream.rangeClosed(1, 1000)
                .mapToObj(id ->
                        new MemberCopies("a" + id, new ProcessRef(new NodeId(id), id), ProcessRef.NONE, 0, true, false))
                .toList();
        scope.applyPlan(EncodedDocument.of(new RecoveryPlan(ranges, members)).decodeValue(RecoveryPlan::decode));

        scope.requestRecovery();

        List<EncodedDocument> documents =
                requests.stream().map(EncodedDocument::of).toList();
        assertThat(documents).allMatch(document -> document.base64().length() < 200 << 10);
        assertThat(documents.stream()
                        .map(document ->
                                document.decodeValue(RecoveryRequest::decode).ranges())
                        .reduce(RangeSet::union))
                .contains(ranges);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "not base64", "AQ==", "/////wc="})
    void malformedRequestIsRejected(String text) {
        assertThatThrownBy(() -> new EncodedDocument(text).decodeValue(RecoveryRequest::decode))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("must be encoded");
    }
}
