package dev.tessaline.core.node.identity;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the seeds' recent answers which cluster a blank process may join. A seed's address may have passed to a
 * node of another cluster, so the first answer is not enough.
 *
 * <p>Time is counted in rounds of requests, so that a pause of this process is not taken for the silence of a seed.
 * Confined to the control loop.
 */
public final class SeedDiscovery {
    /** A seed that has not answered for this many rounds is silent, and its last answer is void. */
    private static final int SILENCE_ROUND_COUNT = 6;

    private final ClusterName localName;
    private final long localProcessId;
    private final Map<Answer, Long> answerRounds = new LinkedHashMap<>();
    private final Map<NodeAddress, Long> lastRoundsBySeed = new HashMap<>();
    private List<NodeAddress> seeds = List.of();
    private long round;

    /** What one process at a seed's address said. A blank process has {@link ProcessStamp#NO_CLUSTER}. */
    public record Answer(NodeAddress seed, long processId, long clusterId, NodeId nodeId, ClusterName clusterName) {}

    public SeedDiscovery(ClusterName localName, long localProcessId) {
        this.localName = localName;
        this.localProcessId = localProcessId;
    }

    public void startRound(List<NodeAddress> currentSeeds) {
        seeds = currentSeeds;
        round++;
        answerRounds.values().removeIf(answerRound -> round - answerRound > SILENCE_ROUND_COUNT);
        lastRoundsBySeed.keySet().retainAll(Set.copyOf(seeds));
    }

    public void recordAnswer(Answer answer) {
        answerRounds.put(answer, round);
        lastRoundsBySeed.put(answer.seed(), round);
    }

    /** Returns the clusters that may be the intended one. Without a local name, no cluster can be ruled out. */
    public Set<Long> getPossibleClusterIds() {
        return streamMemberAnswers()
                .filter(answer -> !localName.isSet() || answer.clusterName().equals(localName))
                .map(Answer::clusterId)
                .collect(Collectors.toSet());
    }

    /** Returns why the answers allow neither a join nor the creation of a cluster, or null if they allow one. */
    public @Nullable String findConflict() {
        if (getPossibleClusterIds().size() > 1) {
            return "the seeds belong to different clusters: %s; correct --seeds, or give each cluster its own --cluster-name"
                    .formatted(describeClusters());
        }
        boolean nameMissing = !localName.isSet()
                && streamMemberAnswers().anyMatch(answer -> answer.clusterName().isSet());
        return nameMissing || isNameRejected()
                ? "--cluster-name is %s, but the seeds belong to %s; correct --cluster-name or --seeds"
                        .formatted(localName, describeClusters())
                : null;
    }

    /** Returns whether every seed is a member of a cluster with another name, so that waiting cannot help. */
    public boolean isNameRejected() {
        return !answerRounds.isEmpty()
                && listUnansweredSeeds().isEmpty()
                && answerRounds.keySet().stream()
                        .allMatch(answer -> answer.clusterId() != ProcessStamp.NO_CLUSTER
                                && !answer.clusterName().equals(localName));
    }

    /** Returns whether every seed has answered or is silent, and the answers leave only {@code clusterId}. */
    public boolean isAgreed(long clusterId) {
        return getPossibleClusterIds().contains(clusterId) && findConflict() == null && hasAwaitedSeeds();
    }

    /**
     * Returns whether the agreed cluster of {@code memberList} may be joined although other seeds are silent or blank: its name, a
     * second member or such a seed's address among its members confirms it. No length of silence does. Blank seeds may be the
     * founders of the intended cluster.
     *
     * @param resolver gives the IP addresses of an address, since a seed and a member may spell one differently
     */
    public boolean isConfirmed(MemberList memberList, Function<NodeAddress, List<NodeAddress>> resolver) {
        List<NodeAddress> silentSeeds = listUnansweredSeeds();
        List<NodeAddress> blankSeeds = listBlankSeeds();
        List<NodeAddress> otherSeeds =
                Stream.concat(silentSeeds.stream(), blankSeeds.stream()).toList();
        List<NodeAddress> memberSeeds = listMemberSeeds();
        return localName.isSet()
                || streamMemberAnswers().map(Answer::nodeId).distinct().count() > 1
                || memberList.members().stream().anyMatch(member -> otherSeeds.contains(member.address()))
                || (blankSeeds.isEmpty()
                        && silentSeeds.stream().allMatch(seed -> isInOtherAddressFamily(seed, memberSeeds)))
                || resolvesToMember(otherSeeds, memberList, resolver);
    }

    /** Returns the cause and the remedy of a wait for {@link #isConfirmed}. */
    public String describeMissingConfirmation() {
        List<NodeAddress> blankSeeds = listBlankSeeds();
        return blankSeeds.isEmpty()
                ? ("seeds %s do not answer, and are not members of the cluster of the only seed that does; make them reachable,"
                                + " or if they are outdated, take them out of --seeds or add a second member, and restart this node")
                        .formatted(listUnansweredSeeds())
                : ("seeds %s are blank, and only %s belongs to a cluster, which may not be the intended one; to join it, list only"
                                + " its members in --seeds or add a second one; to create a new cluster, take that seed out; then restart this node")
                        .formatted(blankSeeds, listMemberSeeds());
    }

    private static boolean resolvesToMember(
            List<NodeAddress> otherSeeds, MemberList memberList, Function<NodeAddress, List<NodeAddress>> resolver) {
        Set<NodeAddress> seedAddresses =
                otherSeeds.stream().map(resolver).flatMap(List::stream).collect(Collectors.toSet());
        return memberList.members().stream()
                .flatMap(member -> resolver.apply(member.address()).stream())
                .anyMatch(seedAddresses::contains);
    }

    /**
     * Returns whether more seeds answer than are silent, which holds on at most one side of a partition. A silent address of
     * a node that answers at another one is on no other side, and does not count.
     *
     * @param localSeeds the address of this process if that is a seed too, and otherwise empty
     * @param recordsByNode for each known blank process, the IP addresses of its advertised address
     */
    public boolean hasSeedMajority(List<NodeAddress> localSeeds, List<List<NodeAddress>> recordsByNode) {
        List<NodeAddress> unansweredSeeds = listUnansweredSeeds();
        List<NodeAddress> reachedSeeds = Stream.concat(
                        localSeeds.stream(), seeds.stream().filter(seed -> !unansweredSeeds.contains(seed)))
                .toList();
        Set<NodeAddress> reachedNodeRecords = recordsByNode.stream()
                .filter(records -> records.stream().anyMatch(reachedSeeds::contains))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        long silentCount = unansweredSeeds.stream()
                .filter(seed -> !isInOtherAddressFamily(seed, reachedSeeds) && !reachedNodeRecords.contains(seed))
                .count();
        return seeds.isEmpty() || reachedSeeds.size() > silentCount;
    }

    /** A host name often has an IPv4 and an IPv6 record, of which a node listens on one. */
    private static boolean isInOtherAddressFamily(NodeAddress seed, List<NodeAddress> reachedSeeds) {
        return reachedSeeds.stream()
                .noneMatch(
                        reached -> reached.host().contains(":") == seed.host().contains(":"));
    }

    public List<NodeAddress> listUnansweredSeeds() {
        Set<NodeAddress> answered =
                answerRounds.keySet().stream().map(Answer::seed).collect(Collectors.toSet());
        return seeds.stream().filter(seed -> !answered.contains(seed)).toList();
    }

    /** A seed that leads to this process says nothing about the intended cluster. */
    private List<NodeAddress> listBlankSeeds() {
        List<NodeAddress> memberSeeds = listMemberSeeds();
        return answerRounds.keySet().stream()
                .filter(answer -> answer.clusterId() == ProcessStamp.NO_CLUSTER && answer.processId() != localProcessId)
                .map(Answer::seed)
                .filter(seed -> !memberSeeds.contains(seed))
                .distinct()
                .sorted(Comparator.comparing(NodeAddress::toString))
                .toList();
    }

    private List<NodeAddress> listMemberSeeds() {
        return streamMemberAnswers().map(Answer::seed).toList();
    }

    private boolean hasAwaitedSeeds() {
        return listUnansweredSeeds().stream()
                .allMatch(seed -> round - lastRoundsBySeed.getOrDefault(seed, 0L) > SILENCE_ROUND_COUNT);
    }

    private Stream<Answer> streamMemberAnswers() {
        return answerRounds.keySet().stream().filter(answer -> answer.clusterId() != ProcessStamp.NO_CLUSTER);
    }

    private String describeClusters() {
        Map<String, List<NodeAddress>> seedsByCluster = new LinkedHashMap<>();
        streamMemberAnswers()
                .forEach(answer -> seedsByCluster
                        .computeIfAbsent(
                                "cluster %s (name %s)"
                                        .formatted(
                                                HexFormat.of().toHexDigits(answer.clusterId()), answer.clusterName()),
                                _ -> new ArrayList<>())
                        .add(answer.seed()));
        return seedsByCluster.entrySet().stream()
                .map(entry -> entry.getKey() + " at " + entry.getValue())
                .collect(Collectors.joining(" and "));
    }
}
