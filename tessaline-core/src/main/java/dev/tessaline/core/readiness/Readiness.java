package dev.tessaline.core.readiness;

import dev.tessaline.core.health.PeerStatusExchange;
import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * One answer for restart scripts and for load balancers. Confined to the control loop.
 *
 * <p>A script asks a new process whether the next node may stop. So a process <b>becomes</b> ready only when it meets every
 * start condition and all UP peers reach it. A balancer asks whether the node can serve. So the process then <b>stays</b>
 * ready, also while it receives ranges, except while no key can have a quorum.
 */
public final class Readiness {
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
    private static final int ROUNDS_PER_WARNING = 120;
    private static final int MAX_LISTED_PEER_COUNT = 5;

    private final Environment environment;
    private final ClusterView view;
    private final ReachabilityCheck reachability;
    private final AdvertisedNameCheck nameCheck;
    private final VoterTracker voters;
    private final PeerStatusExchange peerStatus;
    private final List<Condition> startConditions = new ArrayList<>();
    private final List<Condition> servingConditions = new ArrayList<>();
    private List<Condition> finalStartConditions = List.of();
    private boolean member;
    private boolean startFinished;
    private boolean roundScheduled;
    private long unconfirmedRoundCount;

    private record Condition(BooleanSupplier isMet, String problem) {}

    public Readiness(
            Environment environment,
            Rpc rpc,
            LocalProcess localProcess,
            ClusterView view,
            PublishedRanges localRanges,
            PeerTable peerTable,
            PeerStatusExchange peerStatus) {
        PeerCaller caller = new PeerCaller(rpc, view, localProcess, environment.random());
        this.environment = environment;
        this.view = view;
        this.reachability = new ReachabilityCheck(caller, peerTable);
        this.voters = new VoterTracker(caller, localRanges, peerTable, peerStatus);
        this.peerStatus = peerStatus;
        this.nameCheck = new AdvertisedNameCheck(environment, caller);
        addStartCondition(nameCheck::isFinished, "the advertised host name does not lead to this process yet");
        addServingCondition(voters::hasQuorumOfRacks, "no quorum: fewer than two racks have a voting node that is UP");
    }

    /** Keeps the process from becoming ready, with {@code problem} as the cause, until {@code isMet} holds. */
    public void addStartCondition(BooleanSupplier isMet, String problem) {
        startConditions.add(new Condition(isMet, problem));
    }

    /** Makes the process not ready, with {@code problem} as the cause, whenever {@code isMet} does not hold. */
    public void addServingCondition(BooleanSupplier isMet, String problem) {
        servingConditions.add(new Condition(isMet, problem));
    }

    /** Sets the condition of a step that begins once the process {@link #hasStarted}. Once met, it must stay so. */
    void setFinalStartCondition(BooleanSupplier isMet, String problem) {
        finalStartConditions = List.of(new Condition(isMet, problem));
    }

    /** Returns whether the process has met its other start conditions, and its peers have reached it. */
    boolean hasStarted() {
        return startFinished;
    }

    /** Begins the checks. Call it once the process has started as member {@code local}. */
    public void start(Member local) {
        nameCheck.start(local);
        reachability.start(local);
        member = true;
        view.addListener(this::scheduleRound);
        scheduleRound();
    }

    /** Returns why the node is not ready, or empty if it is. */
    public Optional<String> findProblem() {
        if (!member) {
            return Optional.of("not a member of a cluster yet; see /status");
        }
        if (!startFinished) {
            Optional<String> problem = findLocalProblem().or(this::describeUnconfirmedPeers);
            if (problem.isPresent()) {
                return problem;
            }
            startFinished = true;
        }
        return findUnmetCondition(servingConditions).or(() -> findUnmetCondition(finalStartConditions));
    }

    /** Returns a fault of the network that requests survive. */
    public Optional<String> findWarning() {
        return peerStatus.describeBlockedUdp();
    }

    private Optional<String> findLocalProblem() {
        return findUnmetCondition(startConditions).or(() -> findUnmetCondition(servingConditions));
    }

    private static Optional<String> findUnmetCondition(List<Condition> conditions) {
        return conditions.stream()
                .filter(condition -> !condition.isMet.getAsBoolean())
                .map(Condition::problem)
                .findFirst();
    }

    private Optional<String> describeUnconfirmedPeers() {
        List<Member> peers = reachability.listUnconfirmedPeers();
        return peers.isEmpty()
                ? Optional.empty()
                : Optional.of("%d peers have not reached this node at its advertised address, among them %s"
                        .formatted(
                                peers.size(),
                                peers.stream()
                                        .map(Member::name)
                                        .sorted()
                                        .limit(MAX_LISTED_PEER_COUNT)
                                        .toList()));
    }

    private void scheduleRound() {
        if (!roundScheduled) {
            roundScheduled = true;
            environment.loop().schedule(ROUND_INTERVAL, this::runRound);
        }
    }

    private void runRound() {
        roundScheduled = false;
        if (!startFinished && findLocalProblem().isEmpty()) {
            reachability.requestConfirmations();
            describeUnconfirmedPeers().ifPresentOrElse(this::warnPeriodically, () -> startFinished = true);
        }
        if (voters.searchVoters() || !startFinished) {
            scheduleRound();
        }
    }

    private void warnPeriodically(String problem) {
        if (++unconfirmedRoundCount % ROUNDS_PER_WARNING == 0) {
            environment
                    .log()
                    .warn("not ready: %s; check --advertise, DNS and the peer port (TCP and UDP)".formatted(problem));
        }
    }
}
