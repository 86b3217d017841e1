package dev.tessaline.core.proxy;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.proxy.ProxyMessages.ViewReply;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which cluster a proxy's seeds mean, since a node of another cluster may have taken over the address of one.
 * Confined to the control loop.
 */
final class ClusterSelector {
    /** This many answers without a contradiction suffice, so a name with hundreds of records needs no majority. */
    private static final int SUFFICIENT_ANSWER_COUNT = 5;

    private static final long SILENT = ProcessStamp.NO_CLUSTER;

    private final ProxySettings settings;

    /** The cluster id in the last answer of each address since the last view, or {@link #SILENT}. */
    private final Map<NodeAddress, Long> clusterIdsBySeed = new HashMap<>();

    ClusterSelector(ProxySettings settings) {
        this.settings = settings;
    }

    void recordAnswer(NodeAddress source, long clusterId) {
        clusterIdsBySeed.put(source, clusterId);
    }

    void recordSilence(NodeAddress source) {
        recordAnswer(source, SILENT);
    }

    void clearAnswers() {
        clusterIdsBySeed.clear();
    }

    boolean hasPolledAllSeeds() {
        return clusterIdsBySeed.keySet().containsAll(settings.seeds().get());
    }

    /**
     * Returns whether most seeds belong to the cluster of {@code reply}, or at least two do and no other cluster answers. A
     * seed that has not answered counts if the reply lists it: as an UP member, or as any member once it has been silent.
     */
    boolean isConfirmed(ViewReply reply) {
        clusterIdsBySeed.keySet().retainAll(Set.copyOf(settings.seeds().get()));
        long clusterId = reply.cluster().identity().clusterId();
        List<NodeAddress> seeds = settings.seeds().get().stream()
                .distinct()
                .filter(seed -> !isInUnreachableFamily(seed))
                .toList();
        Set<NodeAddress> upAddresses = listAddresses(
                reply,
                member -> !member.state().isDeparted()
                        && !reply.liveness().isolated()
                        && !reply.liveness().downIds().contains(member.id()),
                false);
        boolean polledAll = hasPolledAllSeeds();
        Set<NodeAddress> memberAddresses = listAddresses(reply, _ -> true, polledAll);
        long supportCount = seeds.stream()
                .filter(seed -> {
                    Long answer = clusterIdsBySeed.get(seed);
                    return answer == null
                            ? upAddresses.contains(seed)
                            : answer == clusterId || (answer == SILENT && memberAddresses.contains(seed));
                })
                .count();
        long answerCount = clusterIdsBySeed.values().stream()
                .filter(answer -> answer != SILENT)
                .count();
        boolean unanimous =
                clusterIdsBySeed.values().stream().allMatch(answer -> answer == SILENT || answer == clusterId);
        return 2 * supportCount > seeds.size()
                || (unanimous && (answerCount >= SUFFICIENT_ANSWER_COUNT || (polledAll && supportCount >= 2)));
    }

    /** Returns the last result of each seed that has been polled. */
    String describeAnswers() {
        return settings.seeds().get().stream()
                .filter(clusterIdsBySeed::containsKey)
                .limit(2 * SUFFICIENT_ANSWER_COUNT)
                .map(seed -> clusterIdsBySeed.getOrDefault(seed, SILENT) == SILENT
                        ? seed + " does not answer"
                        : "%s belongs to cluster %016x".formatted(seed, clusterIdsBySeed.get(seed)))
                .collect(Collectors.joining(", "));
    }

    /** A seed and a member may spell one address differently. Resolving starts a lookup per member, so it is the last resort. */
    private Set<NodeAddress> listAddresses(ViewReply reply, Predicate<Member> filter, boolean resolvesNames) {
        return reply.members().stream()
                .filter(filter)
                .map(Member::address)
                .flatMap(address -> resolvesNames
                        ? Stream.concat(Stream.of(address), settings.addressResolver().apply(address).stream())
                        : Stream.of(address))
                .collect(Collectors.toSet());
    }

    /** A name such as localhost has an IPv4 and an IPv6 record, and its node listens on one of them. */
    private boolean isInUnreachableFamily(NodeAddress seed) {
        return clusterIdsBySeed.containsKey(seed)
                && clusterIdsBySeed.entrySet().stream()
                        .noneMatch(entry -> entry.getValue() != SILENT && isIpv6(entry.getKey()) == isIpv6(seed));
    }

    private static boolean isIpv6(NodeAddress address) {
        return address.host().contains(":");
    }
}
