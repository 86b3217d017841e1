package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipEntry;
import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.gossip.LivenessReport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Combines the gossiped verdicts with what this node hears itself. Confined to the control loop.
 *
 * <p>A node that hears nobody has no second opinion to wait for, so it regards all other members as DOWN and tells no
 * one. A DOWN subject stays DOWN here for as long as this node does not hear it, even if its other accusers restart.
 */
final class LivenessTracker {
    /** With more accusations in gossip, there may be dead members that nobody observes. */
    private static final int MAX_ACCUSATION_COUNT = 8;

    private final NodeId localId;

    private final GossipTable table;
    private final FailureDetector detector;
    private final VerdictEvaluator evaluator;
    private List<NodeId> silentSubjectIds = List.of();
    private Set<NodeId> unreachableIds = Set.of();
    private List<Member> tickMembers = List.of();
    private boolean isolated;
    private boolean localNodeOutvoted;
    private boolean neighboursOutdated = true;

    LivenessTracker(
            LivenessSettings settings,
            Environment environment,
            GossipTable table,
            FailureDetector detector,
            NodeId localId) {
        this.localId = localId;

        this.table = table;
        this.detector = detector;
        this.evaluator = new VerdictEvaluator(settings, table, environment.clock());
        environment
                .metrics()
                .registerGauge(
                        "members_suspected",
                        "Members that have stopped or that two observers accuse",
                        evaluator::getSuspectCount);
    }

    void recordChange(@Nullable GossipEntry previous, GossipEntry current) {
        evaluator.recordChange(previous, current);
    }

    /** Runs the failure detector and returns the report to publish. */
    LivenessReport runTick(MemberTable members) {
        tickMembers = members.getMembers();
        if (neighboursOutdated) {
            neighboursOutdated = false;
            ObserverRing ring = new ObserverRing(members, id -> evaluator.isSuspected(id) && !id.equals(localId));
            detector.setNeighbours(ring.findObservers(table.getEntry(localId).member()), ring.findSubjects(localId));
        }
        return detector.runTick(localNodeOutvoted);
    }

    /** Reads the inputs of the verdicts that change with time alone, and returns whether any has changed. */
    boolean refreshObservations() {
        Set<NodeId> previousUnreachableIds = unreachableIds;
        List<NodeId> previousSilentIds = silentSubjectIds;
        boolean wasIsolated = isolated;
        silentSubjectIds = detector.listSilentSubjects();
        isolated = detector.isIsolated();
        boolean verdictsMayBeMissing = isolated
                || evaluator.countAccusations() > MAX_ACCUSATION_COUNT
                || !silentSubjectIds.stream().allMatch(evaluator::isSuspected);
        unreachableIds = detector.surveyMembers(verdictsMayBeMissing, tickMembers, localId);
        return evaluator.restoreCredibility()
                || !unreachableIds.equals(previousUnreachableIds)
                || isolated != wasIsolated
                || !silentSubjectIds.equals(previousSilentIds);
    }

    Verdicts computeVerdicts(MemberTable members, Verdicts previous) {
        Set<NodeId> downIds = evaluator.computeDownIds(members, previous::isDown);
        silentSubjectIds.stream()
                .filter(id -> previous.isDown(id) && detector.isSilent(id))
                .forEach(downIds::add);
        downIds.remove(localId);
        localNodeOutvoted = evaluator.isOutvoted(members, localId);
        neighboursOutdated = true;
        return new Verdicts(localId, downIds, unreachableIds, isolated);
    }
}
