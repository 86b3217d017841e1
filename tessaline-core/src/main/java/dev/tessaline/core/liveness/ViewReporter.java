package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.runtime.Metrics;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Logs one line per change of the view, and exports the view's metrics. Confined to the control loop. */
final class ViewReporter {
    private final EventLog log;
    private final Metrics.Counter downVerdictCount;

    ViewReporter(Environment environment, Supplier<ViewSnapshot> view) {
        Metrics metrics = environment.metrics();
        this.log = environment.log();
        this.downVerdictCount = metrics.registerCounter(
                "down_verdicts", "Changes of a member from UP to DOWN, and losses of all contact");
        metrics.registerGauge(
                "members_down",
                "Members that this node regards as DOWN",
                () -> countMembers(
                        view.get(),
                        member -> !member.state().isDeparted() && !view.get().isUp(member.id())));
        for (NodeState state : NodeState.values()) {
            metrics.registerGauge(
                    "members",
                    "Members by lifecycle state",
                    () -> countMembers(view.get(), member -> member.state() == state),
                    "state",
                    state.name());
        }
    }

    private static double countMembers(ViewSnapshot view, Predicate<Member> condition) {
        return (double) view.members().getMembers().stream().filter(condition).count();
    }

    void reportChanges(ViewSnapshot previous, ViewSnapshot current, List<Member> changedMembers) {
        for (Member member : changedMembers) {
            log.info("member " + member.name() + " is " + member.state() + " in generation " + member.generation());
        }
        if (previous.tokenMap().getDigest() != current.tokenMap().getDigest()) {
            reportTokenMap(current.tokenMap());
        }
        for (String name : listNewlyIncluded(
                previous.verdicts().downIds(), current.verdicts().downIds(), current)) {
            downVerdictCount.increment();
            log.warn("member " + name + " is DOWN");
        }
        for (String name : listNewlyIncluded(
                current.verdicts().downIds(), previous.verdicts().downIds(), current)) {
            log.info("member " + name + " is UP");
        }
        if (current.verdicts().isolated() && !previous.verdicts().isolated()) {
            downVerdictCount.increment();
            log.warn("no member is reachable; this node regards all others as DOWN");
        } else if (previous.verdicts().isolated() && !current.verdicts().isolated()) {
            log.info("members are reachable again");
        }
    }

    void reportTokenMap(TokenMap tokenMap) {
        log.info("token map digest is " + HexFormat.of().toHexDigits(tokenMap.getDigest()));
    }

    /** Returns the sorted names of the present members that are in {@code newIds} and not in {@code oldIds}. */
    private static List<String> listNewlyIncluded(Set<NodeId> oldIds, Set<NodeId> newIds, ViewSnapshot view) {
        return newIds.stream()
                .filter(id -> !oldIds.contains(id) && view.isPresent(id))
                .map(id -> Objects.requireNonNull(view.members().findMember(id)).name())
                .sorted()
                .toList();
    }
}
