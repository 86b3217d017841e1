package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.LivenessReport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Assigns observers to subjects, as a pure function of the members and of which are suspected.
 *
 * <p>A subject's observers are chosen among its next members in id order: two per rack and one per host where possible,
 * so that no single host or rack holds a majority of them. Suspected nodes are skipped, which gives a subject new
 * observers when its own fail with it. Ids are random, so a join or a failure changes few assignments.
 */
final class ObserverRing {
    static final int OBSERVER_COUNT = 6;
    private static final int OBSERVERS_PER_RACK = OBSERVER_COUNT / Member.RACK_COUNT;
    /** Bounds the subjects of one node, however uneven the racks are and however many nodes have failed. */
    private static final int CANDIDATE_COUNT = LivenessReport.MAX_ACCUSATION_COUNT;

    private final MemberTable table;
    private final Predicate<NodeId> isSuspected;

    ObserverRing(MemberTable table, Predicate<NodeId> isSuspected) {
        this.table = table;
        this.isSuspected = isSuspected;
    }

    List<Member> findObservers(Member subject) {
        List<Member> candidates = listNeighbours(subject.id(), 1);
        candidates.removeIf(candidate -> isSuspected.test(candidate.id()));
        List<Member> observers = new ArrayList<>();
        Predicate<Member> isOnNewHost = candidate -> isOnNewHost(candidate, subject, observers);
        Predicate<Member> isRackBelowQuota = candidate -> isRackBelowQuota(candidate.rack(), observers);
        moveCandidates(candidates, observers, isRackBelowQuota.and(isOnNewHost));
        moveCandidates(candidates, observers, isOnNewHost);
        moveCandidates(candidates, observers, isRackBelowQuota);
        moveCandidates(candidates, observers, _ -> true);
        return observers;
    }

    List<Member> findSubjects(NodeId observerId) {
        List<Member> subjects = listNeighbours(observerId, -1);
        subjects.removeIf(subject ->
                findObservers(subject).stream().noneMatch(member -> member.id().equals(observerId)));
        return subjects;
    }

    /** Lists the nearest members that have not departed, after {@code id} if {@code direction} is 1, else before. */
    private List<Member> listNeighbours(NodeId id, int direction) {
        List<Member> members = table.getMembers();
        int startIndex = table.findIndex(id);
        List<Member> neighbours = new ArrayList<>(CANDIDATE_COUNT);
        for (int distance = 1; distance < members.size() && neighbours.size() < CANDIDATE_COUNT; distance++) {
            Member member = members.get(Math.floorMod(startIndex + direction * distance, members.size()));
            if (!member.state().isDeparted()) {
                neighbours.add(member);
            }
        }
        return neighbours;
    }

    private static void moveCandidates(List<Member> candidates, List<Member> observers, Predicate<Member> condition) {
        Iterator<Member> iterator = candidates.iterator();
        while (observers.size() < OBSERVER_COUNT && iterator.hasNext()) {
            Member candidate = iterator.next();
            if (condition.test(candidate)) {
                iterator.remove();
                observers.add(candidate);
            }
        }
    }

    private static boolean isOnNewHost(Member candidate, Member subject, List<Member> observers) {
        String host = candidate.address().host();
        for (Member observer : observers) {
            if (observer.address().host().equals(host)) {
                return false;
            }
        }
        return !subject.address().host().equals(host);
    }

    private static boolean isRackBelowQuota(int rack, List<Member> observers) {
        int observerCount = 0;
        for (Member observer : observers) {
            observerCount += observer.rack() == rack ? 1 : 0;
        }
        return observerCount < OBSERVERS_PER_RACK;
    }
}
