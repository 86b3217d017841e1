package dev.tessaline.simulator.check;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Two voting owners of different racks, neither of whose descriptors supersedes or fences the other's entry. */
record Quorum(Vote first, Vote second) {

    static List<Quorum> findQuorums(List<Vote> votes) {
        List<Quorum> quorums = new ArrayList<>();
        for (Vote first : votes) {
            for (Vote second : votes) {
                if (first.node().getRack() < second.node().getRack()
                        && first.countsWith(second)
                        && second.countsWith(first)) {
                    quorums.add(new Quorum(first, second));
                }
            }
        }
        return quorums;
    }

    boolean includes(SimulatedNode node) {
        return first.node().equals(node) || second.node().equals(node);
    }

    /** Returns the later of the two records that the owners have on disk for {@code key}. */
    @Nullable
    VersionedValue readLatest(Key key) {
        VersionedValue firstValue = first.node().getStoredValue(key);
        VersionedValue secondValue = second.node().getStoredValue(key);
        return (firstValue != null && firstValue.supersedes(secondValue)) ? firstValue : secondValue;
    }

    /** Returns whether one of the two owners has a promise or a record of at least {@code ballot} for {@code key}. */
    boolean knowsBallot(Key key, Version ballot) {
        return Stream.of(first, second)
                .flatMap(vote -> Stream.ofNullable(vote.node().getStoredValue(key)))
                .flatMap(value -> Stream.of(
                        value.version().withoutFlags(), value.extension().promise()))
                .anyMatch(version -> version.compareTo(ballot) >= 0);
    }

    @Override
    public String toString() {
        return "%n  %s%n  %s".formatted(first, second);
    }
}
