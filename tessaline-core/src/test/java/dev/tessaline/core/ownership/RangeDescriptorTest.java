package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RangeDescriptorTest {
    private static final NodeId OWNER = new NodeId(1);
    private static final NodeId CLAIMANT = new NodeId(2);
    private static final Entry GENESIS = Entry.createGenesis(OWNER);

    @Property(seed = "1")
    void mergeIsIndependentOfOrderAndDuplicates(@ForAll long seed) {
        RandomValues values = new RandomValues(seed);
        RangeDescriptor first = values.nextDescriptor();
        RangeDescriptor second = values.nextDescriptor();
        RangeDescriptor third = values.nextDescriptor();

        assertThat(first.merge(second)).isEqualTo(second.merge(first));
        assertThat(first.merge(second).merge(third)).isEqualTo(first.merge(second.merge(third)));
        assertThat(first.merge(second).merge(second)).isEqualTo(first.merge(second));
    }

    @Property(seed = "2")
    void mergeNeverRevalidatesAnOutdatedEntry(@ForAll long seed) {
        RandomValues values = new RandomValues(seed);
        RangeDescriptor first = values.nextDescriptor();
        RangeDescriptor second = values.nextDescriptor();
        Entry entry = values.nextEntry();

        assertThat(first.merge(second).supersedesOrFences(0, entry))
                .isEqualTo(first.supersedesOrFences(0, entry) || second.supersedesOrFences(0, entry));
    }

    @Test
    void differentEntriesOfOneEpochMergeToAVoidThatKeepsTheReservation() {
        Epoch reservedEpoch = new Epoch(new Term(5, 0), 2);
        Entry reserving = new Entry(Epoch.GENESIS, OWNER, null, new ProcessRef(OWNER, 7), reservedEpoch);

        Entry merged = GENESIS.merge(reserving);

        assertThat(merged.isVoid()).isTrue();
        assertThat(List.of(GENESIS, reserving)).allMatch(merged::supersedes);
        assertThat(merged.getHighestTerm()).isEqualTo(reservedEpoch.term());
    }

    @Test
    void claimFencesOnlyItsRackAndOnlyUntilTheEntryReachesItsTerm() {
        Claim claim = new Claim(new Term(2, 9), 0, CLAIMANT);
        RangeDescriptor claimed = new RangeDescriptor(List.of(GENESIS, GENESIS, GENESIS), List.of(claim));
        Entry takenOver = new Entry(new Epoch(claim.term(), 0), CLAIMANT, null, new ProcessRef(CLAIMANT, 1));

        assertThat(claimed.isFenced(0)).isTrue();
        assertThat(claimed.isFenced(1)).isFalse();
        assertThat(claimed.withEntry(0, takenOver).claims()).isEmpty();
    }
}
