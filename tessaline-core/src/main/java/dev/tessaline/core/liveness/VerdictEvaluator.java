package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.Accusation;
import dev.tessaline.core.gossip.GossipEntry;
import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.gossip.LivenessReport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Derives DOWN verdicts from the gossiped reports. Confined to the control loop.
 *
 * <p>A node is <b>suspected</b> if it has announced its stop or has two valid accusations. It is <b>outvoted</b> if at
 * least two nodes accuse it and they outnumber its unsuspected observers that do not: four of six in a healthy cluster,
 * and two of two when two racks have failed.
 *
 * <p>To become DOWN, a node must be outvoted by <b>credible</b> accusers, which are neither suspected nor were so a
 * moment ago. When a partition heals, each side learns the other side's accusations against it before their
 * withdrawal, and this rule makes it ignore them. To stay DOWN, any accusers suffice.
 */
final class VerdictEvaluator {
    private static final int MIN_ACCUSER_COUNT = 2;
    private static final int CREDIBILITY_DELAY_INTERVALS = 4;

    private final GossipTable table;
    private final long credibilityDelayNanos;
    private final Map<NodeId, LivenessReport> relevantReports = new HashMap<>();
    private final Map<NodeId, Long> credibleFromNanos = new HashMap<>();
    private Map<NodeId, List<NodeId>> accusersBySubject = Map.of();
    private Set<NodeId> suspectedIds = Set.of();

    VerdictEvaluator(LivenessSettings settings, GossipTable table) {
        this.table = table;
        this.credibilityDelayNanos =
                CREDIBILITY_DELAY_INTERVALS * settings.heartbeatInterval().toNanos();
    }

    void recordEntry(GossipEntry entry) {
        if (entry.report().stopped() || !entry.report().accusations().isEmpty()) {
            relevantReports.put(entry.member().id(), entry.report());
        } else {
            relevantReports.remove(entry.member().id());
        }
    }

    /** Makes former suspects credible whose delay has passed, and returns whether there were any. */
    boolean restoreCredibility(long nowNanos) {
        return credibleFromNanos.values().removeIf(timeNanos -> nowNanos - timeNanos >= 0);
    }

    /** Returns the members that are DOWN now, given those that were. */
    Set<NodeId> computeDownIds(MemberTable members, Predicate<NodeId> wasDown, long nowNanos) {
        updateSuspects(nowNanos);
        Set<NodeId> downIds = new HashSet<>();
        for (NodeId id : suspectedIds) {
            GossipEntry entry = table.getEntry(id);
            if (entry.report().stopped()
                    || isOutvoted(members, entry.member(), wasDown.test(id) ? _ -> true : this::isCredible)) {
                downIds.add(id);
            }
        }
        return downIds;
    }

    private void updateSuspects(long nowNanos) {
        Map<NodeId, List<NodeId>> accusers = new HashMap<>();
        Set<NodeId> suspects = new HashSet<>();
        relevantReports.forEach((author, report) -> {
            if (report.stopped()) {
                suspects.add(author);
            }
            for (Accusation accusation : report.accusations()) {
                GossipEntry subject = table.findEntry(accusation.subject());
                if (subject != null && subject.createAccusation().equals(accusation)) {
                    accusers.computeIfAbsent(accusation.subject(), _ -> new ArrayList<>())
                            .add(author);
                }
            }
        });
        accusers.values().removeIf(authors -> authors.size() < MIN_ACCUSER_COUNT);
        suspects.addAll(accusers.keySet());
        for (NodeId id : suspectedIds) {
            if (!suspects.contains(id)) {
                credibleFromNanos.put(id, nowNanos + credibilityDelayNanos);
            }
        }
        accusersBySubject = accusers;
        suspectedIds = suspects;
    }

    /** Returns whether {@code subject} is outvoted by the accusers that pass {@code isCounted}. */
    boolean isOutvoted(MemberTable members, Member subject, Predicate<NodeId> isCounted) {
        List<NodeId> accusers = accusersBySubject.getOrDefault(subject.id(), List.of());
        long accuserCount = accusers.stream().filter(isCounted).count();
        if (accuserCount < MIN_ACCUSER_COUNT) {
            return false;
        }
        return accuserCount > ObserverRing.OBSERVER_COUNT / 2
                || accuserCount
                        > new ObserverRing(members, _ -> false)
                                .findObservers(subject).stream()
                                        .filter(observer ->
                                                !accusers.contains(observer.id()) && !isSuspected(observer.id()))
                                        .count();
    }

    boolean isSuspected(NodeId id) {
        return suspectedIds.contains(id);
    }

    int getSuspectCount() {
        return suspectedIds.size();
    }

    private boolean isCredible(NodeId id) {
        return !isSuspected(id) && !credibleFromNanos.containsKey(id);
    }
}
