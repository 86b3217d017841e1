package dev.tessaline.core.healing;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the members whose consent an exclusion or a removal needs. Confined to the control loop. */
final class ConsentClient {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    private final HealingContext context;
    private final HealingPolicy policy;
    private final LocalHealth health;
    private final MemberPoll<ConsentServer.Request, ConsentServer.Reply> poll;

    ConsentClient(HealingContext context, HealingPolicy policy, LocalHealth health) {
        this.context = context;
        this.policy = policy;
        this.health = health;
        this.poll = new MemberPoll<>(context.environment(), context.rpc(), ConsentServer.REQUEST_CONSENT, POLL_TIMEOUT);
    }

    /**
     * Runs {@code onConsent} if both witnesses of every range of {@code subject} consent, and for a {@code spread} every
     * receiver too. Otherwise passes a clause with the cause to {@code onRefusal}.
     */
    void requestConsent(Member subject, boolean spread, Runnable onConsent, Consumer<String> onRefusal) {
        RangeSet ranges = policy.findRanges(subject);
        List<Integer> racks = IntStream.range(0, Member.RACK_COUNT)
                .filter(rack -> spread || rack != subject.rack())
                .boxed()
                .toList();
        List<Member> members = listMembersToAsk(policy.createSpreadMap(subject), ranges, racks).stream()
                .filter(member -> !member.id().equals(subject.id()))
                .toList();
        var request = new ConsentServer.Request(
                subject.id(), spread ? ConsentServer.Action.SPREAD : ConsentServer.Action.REPLACE);
        Function<Map<NodeId, ConsentServer.Reply>, Optional<String>> shortageFinder = replies ->
                spread ? findFullReceiver(subject.rack(), members, replies) : findLocalShortage(ranges, replies);
        pollMembers(
                members,
                request,
                replies -> findRefusal(racks, members, ranges, replies).or(() -> shortageFinder.apply(replies)),
                onConsent,
                (refusal, replies) -> {
                    List<Member> otherMembers = listFormerTargets(subject, members, ranges, replies);
                    if (otherMembers.isEmpty()) {
                        onRefusal.accept(refusal);
                        return;
                    }
                    pollMembers(
                            otherMembers,
                            request,
                            otherReplies -> {
                                Map<NodeId, ConsentServer.Reply> allReplies = new TreeMap<>(replies);
                                allReplies.putAll(otherReplies);
                                List<Member> allMembers = Stream.concat(
                                                members.stream(),
                                                otherMembers.stream()
                                                        .filter(member -> isOwner(otherReplies.get(member.id()))))
                                        .toList();
                                return findRefusal(racks, allMembers, ranges, allReplies)
                                        .or(() -> shortageFinder.apply(allReplies));
                            },
                            onConsent,
                            (laterRefusal, _) -> onRefusal.accept(laterRefusal));
                });
    }

    /**
     * A NORMAL node that has changed its tokens still owns its former ranges, which the token map does not show. So this lists the other members of
     * each witness rack whose targets raise no objection, but do not vote on all of {@code ranges}.
     */
    private List<Member> listFormerTargets(
            Member subject, List<Member> askedMembers, RangeSet ranges, Map<NodeId, ConsentServer.Reply> replies) {
        if (askedMembers.stream()
                .map(member -> replies.get(member.id()))
                .anyMatch(reply ->
                        reply == null || (isOwner(reply) && !reply.refusal().isEmpty()))) {
            return List.of();
        }
        List<Integer> incompleteRacks = IntStream.range(0, Member.RACK_COUNT)
                .boxed()
                .filter(rack -> rack != subject.rack()
                        && findRefusal(List.of(rack), askedMembers, ranges, replies)
                                .isPresent())
                .toList();
        return listActiveUpMembers(incompleteRacks).stream()
                .filter(member -> !replies.containsKey(member.id()))
                .toList();
    }

    private static boolean isOwner(ConsentServer.@Nullable Reply reply) {
        return reply != null && !reply.refusal().equals(ConsentServer.NO_SHARED_RANGE_REFUSAL);
    }

    private List<Member> listActiveUpMembers(List<Integer> racks) {
        return context.membership().getMembers().stream()
                .filter(member -> racks.contains(member.rack())
                        && member.isActive()
                        && context.membership().isUp(member.id()))
                .toList();
    }

    /** Runs {@code onConsent} if every range has a voting owner in each rack that consents to the removal of {@code subject}. */
    void requestRemovalConsent(Member subject, Runnable onConsent, Consumer<String> onRefusal) {
        List<Integer> racks = IntStream.range(0, Member.RACK_COUNT).boxed().toList();
        pollForRemoval(
                new ConsentServer.Request(subject.id(), ConsentServer.Action.REMOVE), racks, -1, onConsent, onRefusal);
    }

    /** Runs {@code onConsent} if both other racks hold every range in full, and consent to the removal of {@code subject}. */
    void requestWitnessRemovalConsent(Member subject, Runnable onConsent, Consumer<String> onRefusal) {
        List<Integer> racks = IntStream.range(0, Member.RACK_COUNT)
                .filter(rack -> rack != subject.rack())
                .boxed()
                .toList();
        pollForRemoval(
                new ConsentServer.Request(subject.id(), ConsentServer.Action.REMOVE_WITNESS),
                racks,
                -1,
                onConsent,
                onRefusal);
    }

    /**
     * Connecting to every member of a large cluster can outlast a poll, and the connections close as idle before the next
     * check. So a poll that lacks replies is repeated at once, while it gets more than {@code previousReplyCount}.
     */
    private void pollForRemoval(
            ConsentServer.Request request,
            List<Integer> racks,
            int previousReplyCount,
            Runnable onConsent,
            Consumer<String> onRefusal) {
        List<Member> members = listActiveUpMembers(racks);
        pollMembers(
                members,
                request,
                replies -> findRefusal(racks, members, RangeSet.ALL, replies),
                onConsent,
                (refusal, replies) -> {
                    if (replies.size() > previousReplyCount && replies.size() < members.size()) {
                        pollForRemoval(request, racks, replies.size(), onConsent, onRefusal);
                    } else {
                        onRefusal.accept(refusal);
                    }
                });
    }

    /** {@code onRefusal} receives the cause and the replies that are still current. */
    private void pollMembers(
            List<Member> members,
            ConsentServer.Request request,
            Function<Map<NodeId, ConsentServer.Reply>, Optional<String>> refusalFinder,
            Runnable onConsent,
            BiConsumer<String, Map<NodeId, ConsentServer.Reply>> onRefusal) {
        long startNanos = context.getTimeNanos();
        poll.collectReplies(members, request, replies -> {
            if (context.getTimeNanos() - startNanos > 2 * POLL_TIMEOUT.toNanos()) {
                onRefusal.accept("the replies are outdated", Map.of());
            } else {
                refusalFinder.apply(replies).ifPresentOrElse(refusal -> onRefusal.accept(refusal, replies), onConsent);
            }
        });
    }

    /** Lists the targets of {@code ranges}, and the nodes that may still be handing a part of them off. An
     * excluded owner is not among them, so a group heals one node at a time.
     */
    private List<Member> listMembersToAsk(TokenMap tokenMap, RangeSet ranges, List<Integer> racks) {
        Set<NodeId> ids = new TreeSet<>();
        racks.forEach(rack ->
                ranges.getRanges().forEach(range -> tokenMap.forEachTarget(range, rack, (_, id) -> ids.add(id))));
        tokenMap.getPendingRanges().stream()
                .filter(pending -> racks.contains(pending.rack())
                        && !ranges.intersect(RangeSet.of(pending.range())).isEmpty())
                .forEach(pending -> ids.add(pending.source()));
        return ids.stream()
                .flatMap(id -> Stream.ofNullable(context.membership().getMember(id)))
                .toList();
    }

    /** A spare that cannot finish its rebuild would only fence the subject. All {@code replies} are of witnesses. */
    private Optional<String> findLocalShortage(RangeSet ranges, Map<NodeId, ConsentServer.Reply> replies) {
        Long freeBytes = health.createReport().findMeasure(Measure.DISK_FREE_BYTES);
        long requiredBytes = Math.round(ranges.getRingFraction()
                * replies.values().stream()
                        .filter(reply -> !reply.ranges().isEmpty())
                        .mapToLong(ConsentServer.Reply::ringBytes)
                        .min()
                        .orElse(0));
        return freeBytes == null || freeBytes >= requiredBytes
                ? Optional.empty()
                : Optional.of("the spare has %,d bytes free, and needs about %,d".formatted(freeBytes, requiredBytes));
    }

    private static Optional<String> findFullReceiver(
            int rack, List<Member> members, Map<NodeId, ConsentServer.Reply> replies) {
        Map<Member, Long> ringBytesByMember = new LinkedHashMap<>();
        for (Member member : members) {
            ConsentServer.Reply reply = replies.get(member.id());
            if (reply != null && !reply.ranges().isEmpty()) {
                ringBytesByMember.put(member, reply.ringBytes());
            }
        }
        double ringBytes = ringBytesByMember.entrySet().stream()
                .filter(entry -> entry.getKey().rack() != rack)
                .mapToLong(Map.Entry::getValue)
                .average()
                .orElse(0);
        return ringBytesByMember.entrySet().stream()
                .filter(entry -> entry.getKey().rack() == rack && entry.getValue() <= ringBytes)
                .map(entry -> "the disk of %s would be over %d%% full"
                        .formatted(entry.getKey().name(), ConsentServer.MAX_DISK_USAGE_PERCENT))
                .findFirst();
    }

    private static Optional<String> findRefusal(
            List<Integer> racks, List<Member> members, RangeSet ranges, Map<NodeId, ConsentServer.Reply> replies) {
        return racks.stream()
                .map(rack ->
                        members.stream().filter(member -> member.rack() == rack).toList())
                .flatMap(rackMembers -> findRackRefusal(rackMembers, ranges, replies).stream())
                .findFirst();
    }

    private static Optional<String> findRackRefusal(
            List<Member> rackMembers, RangeSet ranges, Map<NodeId, ConsentServer.Reply> replies) {
        List<TokenRange> consentedRanges = new ArrayList<>();
        String refusal = "a range has no voting replica in one rack";
        for (Member member : rackMembers) {
            ConsentServer.Reply reply = replies.get(member.id());
            if (reply == null) {
                refusal = member.name() + " does not answer";
            } else if (!reply.refusal().isEmpty()) {
                refusal = "%s refuses, because %s".formatted(member.name(), reply.refusal());
            } else {
                consentedRanges.addAll(reply.ranges().getRanges());
            }
        }
        return !ranges.isEmpty() && RangeSet.of(consentedRanges).containsAll(ranges)
                ? Optional.empty()
                : Optional.of(refusal);
    }
}
