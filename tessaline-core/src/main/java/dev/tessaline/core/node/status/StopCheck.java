package dev.tessaline.core.node.status;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import java.util.List;

/**
 * Whether some nodes can stop now. It is the JSON of {@code check-stop}, so outside scripts depend on the field names.
 *
 * @param unavailableFraction the share of all keys whose requests could fail without those nodes
 */
public record StopCheck(boolean safe, double unavailableFraction, String reason) {
    /** Checks the members of {@code status} that have one of {@code names}. */
    public static StopCheck of(ClusterStatus status, List<String> names) {
        List<Member> stoppedMembers = status.nodes().stream()
                .map(ClusterStatus.MemberStatus::member)
                .filter(member -> names.contains(member.name()))
                .toList();
        RangeSet ranges = status.availability()
                .findUnavailableRangesWithout(stoppedMembers)
                .union(status.unavailableRanges());
        if (ranges.isEmpty()) {
            return new StopCheck(true, 0, "every key stays available without " + OperatorText.formatNames(names));
        }
        String reason = "%s of keys would be unavailable without %s; %s"
                .formatted(
                        OperatorText.formatShare(ranges.getRingFraction()),
                        OperatorText.formatNames(names),
                        describeCause(status, ranges, stoppedMembers));
        return new StopCheck(false, ranges.getRingFraction(), reason);
    }

    private static String describeCause(ClusterStatus status, RangeSet ranges, List<Member> stoppedMembers) {
        List<String> awaitedNames = status.findAwaitedNames(ranges);
        String faults = status.availability().describeFaults(ranges);
        if (!awaitedNames.isEmpty()) {
            return "they already lack " + OperatorText.formatNames(awaitedNames) + faults;
        }
        if (!faults.isEmpty()) {
            return "some nodes do not reach their replicas" + faults;
        }
        if (!status.unavailableRanges().isEmpty()) {
            return "some already are, as status shows";
        }
        return stoppedMembers.stream().map(Member::rack).distinct().count() > 1
                ? "stop the nodes of one rack at a time"
                : "their ranges are moving, and the receiver counts as a replica";
    }
}
