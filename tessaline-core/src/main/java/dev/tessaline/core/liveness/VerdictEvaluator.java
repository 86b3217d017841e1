package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.Accusation;
import dev.tessaline.core.gossip.GossipEntry;
import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives DOWN verdicts from the gossiped reports. Confined to the control loop.
 *
 * <p>A node is <b>suspected</b> if it has announced its stop or has two valid accusations. It is <b>outvoted</b> if at
 * least two nodes accuse it and they outnumber its unsuspected observers that do not: four of six in a healthy cluster,
 * and two of two when two racks have failed.
 *
 * <p>To become DOWN, a node must be outvoted by <b>credible</b> accusers, which have been known and unsuspected for
 * some seconds. When a partition heals, each side learns the other side's accusations against it before their
 * withdrawal, and this rule makes it ignore them. To stay DOWN, any accusers suffice.
 */
final class VerdictEvaluator {
    private static final int MIN_ACCUSER_COUNT = 2;
    private static final int CREDIBILITY_DELAY_INTERVALS = 4;

    private final GossipTable table;
    private final Clock clock;
    private final long credibilityDelayNanos;
    private final Map<Accusation, List<NodeId>> authorsByAccusation = new HashMap<>();
    private final Map<NodeId, Suspect> suspects = new HashMap<>();
    private final Map<NodeId, Long> credibleFromNanos = new HashMap<>();

    /** A suspected node. {@code accusers} is the live list in {@link #authorsByAccusation}. */
    private record Suspect(GossipEntry entry, List<NodeId> accusers) {}

    VerdictEvaluator(LivenessSettings settings, GossipTable table, Clock clock) {
        this.table = table;
        this.clock = clock;
        this.credibilityDelayNanos =
                CREDIBILITY_DELAY_INTERVALS * settings.heartbeatInterval().toNanos();
    }

    /** Updates the suspects after one entry of the table has changed. */
    void recordChange(@Nullable GossipEntry previous, GossipEntry current) {
        NodeId author = current.member().id();
        if (previous == null) {
            delayCredibility(author);
        }
        List<Accusation> oldAccusations =
                previous == null ? List.of() : previous.report().accusations();
        List<Accusation> newAccusations = current.report().accusations();
        for (Accusation accusation : oldAccusations) {
            if (!newAccusations.contains(accusation)) {
                Objects.requireNonNull(authorsByAccusation.get(accusation)).remove(author);
                authorsByAccusation.remove(accusation, List.of());
                updateSuspicion(accusation.subject());
            }
        }
        for (Accusation accusation : newAccusations) {
            if (!oldAccusations.contains(accusation)) {
                authorsByAccusation
                        .computeIfAbsent(accusation, _ -> new ArrayList<>())
                        .add(author);
                updateSuspicion(accusation.subject());
            }
        }
        updateSuspicion(author);
    }

    private void updateSuspicion(NodeId id) {
        GossipEntry entry = table.findEntry(id);
        if (entry == null) {
            return;
        }
        List<NodeId> accusers = authorsByAccusation.getOrDefault(entry.createAccusation(), List.of());
        if (entry.report().stopped() || accusers.size() >= MIN_ACCUSER_COUNT) {
            suspects.put(id, new Suspect(entry, accusers));
        } else if (suspects.remove(id) != null) {
            delayCredibility(id);
        }
    }

    private void delayCredibility(NodeId id) {
        credibleFromNanos.put(id, clock.getTimeNanos() + credibilityDelayNanos);
    }

    /** Makes the nodes credible whose delay has passed, and returns whether there were any. */
    boolean restoreCredibility() {
        long nowNanos = clock.getTimeNanos();
        return credibleFromNanos.values().removeIf(timeNanos -> nowNanos - timeNanos >= 0);
    }

    /** Returns the members that are DOWN now, given those that were. */
    Set<NodeId> computeDownIds(MemberTable members, Predicate<NodeId> wasDown) {
        Set<NodeId> downIds = new HashSet<>();
        suspects.forEach((id, suspect) -> {
            if (suspect.entry().report().stopped()
                    || isOutvoted(
                            members,
                            suspect,
                            wasDown.test(id) ? suspect.accusers().size() : countCredibleAccusers(suspect))) {
                downIds.add(id);
            }
        });
        return downIds;
    }

    /** Returns whether {@code id} is outvoted by any accusers, so that it may be DOWN in some view. */
    boolean isOutvoted(MemberTable members, NodeId id) {
        Suspect suspect = suspects.get(id);
        return suspect != null
                && isOutvoted(members, suspect, suspect.accusers().size());
    }

    private boolean isOutvoted(MemberTable members, Suspect suspect, int accuserCount) {
        return accuserCount >= MIN_ACCUSER_COUNT
                && (accuserCount > ObserverRing.OBSERVER_COUNT / 2
                        || accuserCount > countDissentingObservers(members, suspect));
    }

    private long countDissentingObservers(MemberTable members, Suspect suspect) {
        return new ObserverRing(members, _ -> false)
                .findObservers(suspect.entry().member()).stream()
                        .filter(observer -> !suspect.accusers().contains(observer.id()) && !isSuspected(observer.id()))
                        .count();
    }

    private int countCredibleAccusers(Suspect suspect) {
        int accuserCount = 0;
        for (NodeId accuser : suspect.accusers()) {
            accuserCount += isSuspected(accuser) || credibleFromNanos.containsKey(accuser) ? 0 : 1;
        }
        return accuserCount;
    }

    boolean isSuspected(NodeId id) {
        return suspects.containsKey(id);
    }

    /** Returns the number of distinct accusations, however many authors each has. */
    int countAccusations() {
        return authorsByAccusation.size();
    }

    int getSuspectCount() {
        return suspects.size();
    }
}
