package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.node.status.RecoveryPlan.MemberCopies;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * The loss that the operator has accepted: that of the ranges which have been unavailable in every plan since the command began,
 * as far as it preceded the first plan.
 */
final class RecoveryScope {
    /** With the processes of 1,000 members, this keeps a request below the limit of 256 KiB for administrative commands. */
    private static final int MAX_RANGES_PER_REQUEST = 8192;

    private final Consumer<RecoveryRequest> requestSender;
    private final Map<NodeId, MemberCopies> lastAnswers = new TreeMap<>();
    private final Set<String> sourceNames = new HashSet<>();
    private final Set<String> unprovedNames = new TreeSet<>();
    private RangeSet acceptedRanges = RangeSet.ALL;

    RecoveryScope(Consumer<RecoveryRequest> requestSender) {
        this.requestSender = requestSender;
    }

    /** Returns the names of the members of {@code plan} that satisfy {@code predicate}. */
    static List<String> listNames(RecoveryPlan plan, Predicate<MemberCopies> predicate) {
        return plan.members().stream()
                .filter(predicate)
                .map(MemberCopies::name)
                .sorted()
                .toList();
    }

    /** Narrows the scope by {@code plan}, and fails if a member that has held a copy may have lost it. */
    void applyPlan(RecoveryPlan plan) {
        // A range that has served again may have acknowledged writes, whose loss nobody has accepted.
        acceptedRanges = acceptedRanges.intersect(plan.unavailableRanges());
        for (MemberCopies answer : plan.members()) {
            MemberCopies earlier = lastAnswers.put(answer.process().node(), answer);
            if (earlier != null && !answer.hasWritesOf(earlier)) {
                unprovedNames.add(answer.name());
                if (sourceNames.contains(answer.name())) {
                    throw new CliException(describeRestarts());
                }
            }
        }
        sourceNames.addAll(listNames(plan, MemberCopies::isSource));
    }

    /** Returns whether a member has restarted without a proof, after which a request could accept another loss. */
    boolean hasUnprovedRestart() {
        return !unprovedNames.isEmpty();
    }

    String describeRestarts() {
        return ("%s restarted after this command began, and may have lost records; check that each has its volume, and run"
                        + " `recover` again, which accepts that loss")
                .formatted(OperatorText.formatNames(List.copyOf(unprovedNames)));
    }

    void requestRecovery() {
        List<ProcessRef> processes =
                lastAnswers.values().stream().map(MemberCopies::process).toList();
        for (List<TokenRange> ranges : acceptedRanges.getRanges().stream()
                .gather(Gatherers.windowFixed(MAX_RANGES_PER_REQUEST))
                .toList()) {
            requestSender.accept(new RecoveryRequest(RangeSet.of(ranges), processes));
        }
    }
}
