package dev.tessaline.core.node.discovery;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.node.status.InitProgress.Phase;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RackBalance;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.runtime.Callback;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the founders, makes the genesis record and has every founder accept it. Founders fetch the record from
 * those that already have it, so it spreads in a logarithmic number of rounds. Confined to the control loop.
 */
public final class ClusterCreation {
    private static final Duration INVITE_INTERVAL = Duration.ofMillis(200);
    private static final int INVITES_PER_SOURCE = 6;
    private static final int MAX_INVITES_PER_ROUND = 200;
    static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(90);

    /** A seed that has just started may contact this node before it answers. */
    private static final Duration SEED_TIMEOUT = Duration.ofSeconds(10);

    private final ControlContext context;
    private final Discovery discovery;
    private final FounderReservations reservations;
    private final Queue<Member> awaitedFounders = new ArrayDeque<>();
    private final List<NodeAddress> sources = new ArrayList<>();
    private final List<String> failedNames = new ArrayList<>();
    private int founderCount;
    private @Nullable Long seedDeadlineNanos;

    public ClusterCreation(ControlContext context, Discovery discovery) {
        this.context = context;
        this.discovery = discovery;
        this.reservations = new FounderReservations(context, discovery);
    }

    /** Advances creation and reports its state. The caller repeats the call until the phase is final. */
    public void initialize(int expectedCount, TokenScheme scheme, Callback<InitProgress> callback) {
        CandidateSearch.findCandidates(context, discovery.getCandidates(), candidates -> {
            try {
                if (discovery.canCreateCluster() && candidates.size() >= expectedCount) {
                    checkFounders(candidates, expectedCount);
                    checkWeights(candidates, scheme);
                    if (checkSeedsAnswer()) {
                        reservations.startAttemptIfIdle(
                                candidates, level -> startDistribution(createGenesis(candidates, scheme), level));
                    }
                } else {
                    seedDeadlineNanos = null;
                }
                callback.onSuccess(getProgress(candidates.size(), expectedCount));
            } catch (AdminException e) {
                callback.onFailure(e);
            }
        });
    }

    /** Returns whether {@link #initialize} fails because of founders that did not confirm the cluster. */
    public boolean hasFailedFounders() {
        return !failedNames.isEmpty();
    }

    /** Forgets the failed founders that are not among {@code unreadyNames}, since they have rebuilt or departed. */
    public void retainFailedFounders(List<String> unreadyNames) {
        failedNames.retainAll(unreadyNames);
    }

    /** Returns whether most seeds answer, and fails once they have not for {@link #SEED_TIMEOUT}. */
    private boolean checkSeedsAnswer() throws AdminException {
        List<NodeAddress> silentSeeds = discovery.listSeedsBlockingCreation();
        if (silentSeeds.isEmpty()) {
            seedDeadlineNanos = null;
        } else if (seedDeadlineNanos == null) {
            seedDeadlineNanos = context.getTimeNanos() + SEED_TIMEOUT.toNanos();
        } else if (context.getTimeNanos() - seedDeadlineNanos > 0) {
            seedDeadlineNanos = null;
            throw new AdminException(
                    ("seeds %s do not answer, and may belong to a cluster or found another one; init needs more than half of the seeds,"
                                    + " so make them reachable, or take them out of --seeds and restart this node")
                            .formatted(silentSeeds));
        }
        return silentSeeds.isEmpty();
    }

    private InitProgress getProgress(int candidateCount, int expectedCount) throws AdminException {
        if (context.settings().spare() && discovery.isBlank()) {
            throw new AdminException("node %s runs with --spare, so it is no founder; pass another node as --host"
                    .formatted(context.settings().name()));
        }
        if (!failedNames.isEmpty()) {
            throw new AdminException(
                    ("founders %s stopped or restarted before they confirmed the new cluster. Start them, and if they are all in one rack"
                                    + " they rebuild from the others; otherwise also run `tessaline recover --accept-data-loss`, which loses nothing in a new cluster")
                            .formatted(failedNames));
        }
        if (discovery.getWaitCause() != null) {
            throw new AdminException("a seed already belongs to a cluster, and this node has not joined it: "
                    + discovery.getWaitCause());
        }
        List<String> unreservedNames = reservations.listAwaitedNames();
        if (!unreservedNames.isEmpty()) {
            return new InitProgress(Phase.DISTRIBUTING, candidateCount, unreservedNames);
        }
        if (founderCount == 0 && discovery.isInitiator(expectedCount)) {
            // The earlier process created the cluster, and FounderInvitations has resumed the distribution.
            return new InitProgress(Phase.DONE, expectedCount, List.of());
        }
        if (founderCount == 0) {
            return new InitProgress(
                    discovery.isBlank() ? Phase.DISCOVERING : Phase.ALREADY_INITIALIZED, candidateCount, List.of());
        }
        return new InitProgress(
                awaitedFounders.isEmpty() ? Phase.DONE : Phase.DISTRIBUTING,
                founderCount,
                awaitedFounders.stream().map(Member::name).sorted().toList());
    }

    private void checkFounders(List<Candidate> candidates, int expectedCount) throws AdminException {
        if (candidates.size() > expectedCount) {
            throw new AdminException("expected %d nodes, found %d: %s; raise --expect or stop the extra nodes"
                    .formatted(
                            expectedCount,
                            candidates.size(),
                            candidates.stream().map(Candidate::name).toList()));
        }
        for (int index = 1; index < candidates.size(); index++) {
            Candidate previous = candidates.get(index - 1);
            if (previous.name().equals(candidates.get(index).name())) {
                throw new AdminException("the nodes at %s and %s are both named %s; restart one with another --name"
                        .formatted(previous.address(), candidates.get(index).address(), previous.name()));
            }
        }
        List<String> rackNames = listRackNames(candidates);
        if (rackNames.size() != Member.RACK_COUNT) {
            throw new AdminException("a cluster needs exactly %d racks, found %d: %s; correct the nodes' --rack"
                    .formatted(Member.RACK_COUNT, rackNames.size(), rackNames));
        }
    }

    private static void checkWeights(List<Candidate> candidates, TokenScheme scheme) throws AdminException {
        for (Candidate candidate : candidates) {
            if (scheme == TokenScheme.INDEPENDENT && candidate.weight() != 1) {
                throw new AdminException("--weight must be 1 with independent tokens, got %d for node %s"
                        .formatted(candidate.weight(), candidate.name()));
            }
        }
        for (String rackName : listRackNames(candidates)) {
            List<Integer> weights = candidates.stream()
                    .filter(candidate -> candidate.rackName().equals(rackName))
                    .map(Candidate::weight)
                    .toList();
            Optional<String> refusal = RackBalance.findWeightRefusal(rackName, weights);
            if (refusal.isPresent()) {
                throw new AdminException(refusal.get());
            }
        }
    }

    private static List<String> listRackNames(List<Candidate> candidates) {
        return candidates.stream().map(Candidate::rackName).distinct().sorted().toList();
    }

    private MemberList createGenesis(List<Candidate> candidates, TokenScheme scheme) {
        ClusterIdentity cluster = new ClusterIdentity(
                context.environment().random().nextLong(1, Long.MAX_VALUE), listRackNames(candidates));
        List<Member> founders = new ArrayList<>();
        TokenMap map = TokenMap.EMPTY;
        int tokenLimit =
                candidates.stream().mapToInt(Candidate::tokenLimit).max().orElseThrow();
        for (Candidate candidate : candidates) {
            int rack = cluster.rackNames().indexOf(candidate.rackName());
            TokenMap previousMap = map;
            founders.add(candidate.createMember(
                    cluster,
                    0,
                    NodeState.NORMAL,
                    id -> scheme == TokenScheme.GROUPED
                            ? new TokenSetAllocator(founders, rack, tokenLimit).chooseSets(candidate.weight())
                            : TokenAllocator.chooseTokens(previousMap, id, rack, candidate.tokenLimit())));
            if (scheme == TokenScheme.INDEPENDENT) {
                map = map.withMember(founders.getLast());
            }
        }
        return new MemberList(cluster, founders, true);
    }

    private void startDistribution(MemberList genesis, FeatureLevel level) {
        founderCount = genesis.members().size();
        awaitedFounders.addAll(genesis.members());
        sources.add(context.settings().address());
        discovery.acceptOwnGenesis(genesis, level);
        inviteFounders(genesis.cluster().clusterId(), context.getTimeNanos() + ACCEPT_TIMEOUT.toNanos());
    }

    private void inviteFounders(long clusterId, long deadlineNanos) {
        if (context.getTimeNanos() - deadlineNanos > 0) {
            List.copyOf(awaitedFounders).forEach(this::failFounder);
        }
        int inviteCount =
                Math.min(awaitedFounders.size(), Math.min(sources.size() * INVITES_PER_SOURCE, MAX_INVITES_PER_ROUND));
        for (int index = 0; index < inviteCount; index++) {
            Member founder = awaitedFounders.remove();
            awaitedFounders.add(founder);
            NodeAddress source = sources.get(context.environment().random().nextInt(sources.size()));
            context.rpc()
                    .call(
                            NodeMessages.INVITE,
                            founder.address(),
                            source,
                            Discovery.CALL_TIMEOUT,
                            (stamp, _) -> handleInviteReply(clusterId, founder, stamp));
        }
        if (inviteCount > 0) {
            context.getLoop().schedule(INVITE_INTERVAL, () -> inviteFounders(clusterId, deadlineNanos));
        }
    }

    private void handleInviteReply(long clusterId, Member founder, ProcessStamp stamp) {
        if (stamp.processId() == founder.processId() && stamp.clusterId() == clusterId) {
            if (awaitedFounders.remove(founder)) {
                sources.add(founder.address());
            }
        } else if (stamp.processId() != founder.processId() || stamp.clusterId() != ProcessStamp.NO_CLUSTER) {
            failFounder(founder);
        }
    }

    private void failFounder(Member founder) {
        if (awaitedFounders.remove(founder)) {
            failedNames.add(founder.name());
        }
    }
}
