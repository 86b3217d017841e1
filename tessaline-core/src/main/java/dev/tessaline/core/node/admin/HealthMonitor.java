package dev.tessaline.core.node.admin;

import dev.tessaline.core.healing.HealingStatus;
import dev.tessaline.core.health.KeyCountEstimator;
import dev.tessaline.core.health.MoveProgressTracker;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemLog;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.RecordStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches health in the background, for the log and the metrics. Every node runs its own checks. Only the <b>reporters</b>,
 * the first two UP members of each rack by name, also poll the cluster, so the traffic grows linearly with its size, however
 * many nodes are scraped. No protocol depends on this class. Confined to the control loop.
 */
public final class HealthMonitor {
    private static final int REPORTERS_PER_RACK = 2;
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);
    private static final Duration CHECK_INTERVAL_PER_MEMBER = Duration.ofMillis(10);
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    private final ControlContext context;
    private final NodeServices services;
    private final NodeAdmin admin;
    private final ClusterView view;
    private final KeyCountEstimator keyCountEstimator;
    private final ProblemLog problemLog;
    private @Nullable ClusterStatus clusterStatus;
    private List<Problem> problems = List.of();

    public HealthMonitor(ControlContext context, NodeServices services, NodeAdmin admin, RecordStore store) {
        this.context = context;
        this.services = services;
        this.admin = admin;
        this.view = services.getMembership();
        this.keyCountEstimator = new KeyCountEstimator(
                context.environment(), store, ReservationKeys::isReservationKey, this::findVotingRanges);
        this.problemLog = new ProblemLog(context.getLog());
    }

    /**
     * Starts the background work, once the node is a member.
     *
     * @param streamedBytes the bytes that this process has sent and received in transfers
     */
    public void start(LongSupplier streamedBytes) {
        keyCountEstimator.start(services.getHealth());
        services.getPeerStatus().startMonitoring(services.getHealth());
        MoveProgressTracker progress = new MoveProgressTracker(services.getHealth());
        Runnable sampleProgress = () -> progress.addSample(new MoveProgressTracker.Sample(
                context.getTimeNanos(), findRemainingRanges().getRingFraction(), streamedBytes.getAsLong()));
        sampleProgress.run();
        context.getLoop().scheduleRepeatedly(PROGRESS_INTERVAL, sampleProgress);
        scheduleCheck();
    }

    /** Returns the problems of the latest check: the cluster's on a reporter, and otherwise this node's. */
    public List<Problem> getProblems() {
        return problems;
    }

    /** Returns the result of the latest background poll, which only a reporter has. */
    public Optional<ClusterStatus> getClusterStatus() {
        return Optional.ofNullable(clusterStatus);
    }

    /** Returns the present state of healing, which only a reporter exports, so that the series do not grow with the cluster. */
    public Optional<HealingStatus> getHealingStatus() {
        return getClusterStatus().map(_ -> services.getHealing().getStatus());
    }

    public Map<String, Duration> getRoundTripsByPeerName() {
        return services.getPeerStatus().getRoundTrips();
    }

    /** Returns an estimate of the live keys of which this node is a voting replica. Any thread may call this method. */
    public long getKeyCount() {
        return keyCountEstimator.getKeyCount();
    }

    /** Returns an estimate of the live keys of the cluster. Any thread may call this method. */
    public long getClusterKeyCount() {
        return admin.getStatusCollector().getClusterKeyCount().orElseGet(keyCountEstimator::extrapolateToRing);
    }

    private void scheduleCheck() {
        Duration delay = CHECK_INTERVAL.plus(
                CHECK_INTERVAL_PER_MEMBER.multipliedBy(view.getMembers().size()));
        context.getLoop().schedule(delay, () -> {
            if (isReporter()) {
                admin.getStatus(status -> completeCheck(status, ProblemFinder.findProblems(status)));
            } else {
                completeCheck(null, services.getHealth().findProblems());
            }
        });
    }

    private void completeCheck(@Nullable ClusterStatus status, List<Problem> foundProblems) {
        clusterStatus = status;
        problems = foundProblems;
        problemLog.logChanges(problems);
        scheduleCheck();
    }

    private boolean isReporter() {
        Member local = view.getMember(context.localProcess().getNodeId());
        if (local == null || local.state().isDeparted()) {
            return false;
        }
        long precedingCount = view.getMembers().stream()
                .filter(member -> member.rack() == local.rack() && view.isUp(member.id()))
                .filter(member -> member.name().compareTo(local.name()) < 0)
                .count();
        return precedingCount < REPORTERS_PER_RACK;
    }

    private RangeSet findVotingRanges() {
        return services.getPublishedRanges().getVotingRanges();
    }

    /** A leaving node, which is the target of nothing, counts what it still holds. Any other counts what it still lacks. */
    private RangeSet findRemainingRanges() {
        RangeSet targetRanges =
                view.getTokenMap().getTargetRanges(context.localProcess().getNodeId());
        if (targetRanges.isEmpty()) {
            return findVotingRanges();
        }
        if (targetRanges.equals(findVotingRanges())) {
            return RangeSet.EMPTY;
        }
        RangeSet missingRanges = targetRanges.subtract(findVotingRanges());
        RangeSet untransferredRanges =
                missingRanges.subtract(services.getRepair().findPartlyMergedRanges());
        return untransferredRanges.isEmpty() ? missingRanges : untransferredRanges;
    }
}
