package dev.tessaline.core.healing;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Excludes members of the local rack. A standby member first joins with the subject's tokens, which changes no target,
 * and excludes the subject once gossip has spread that. Any other member only excludes it, so that its ranges spread. Each
 * step needs fresh consent. A successor whose disk stays full <b>yields</b>, and is then excluded like a dead member. Gossip holds all the state, so a restart needs no handling. Confined to the control loop.
 */
final class HealingInitiator {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    /** A member that saw the exclusion before the successor would regard the tokens as vacant. */
    private static final Duration ANNOUNCEMENT_DELAY = Duration.ofSeconds(3);

    /** How much longer each initiator waits than the one before it, which may be unable to act. */
    private static final Duration TURN_DURATION = Duration.ofSeconds(20);

    /** The evidence of a witness lags behind the DOWN verdict by less than this. */
    private static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(15);

    /**
     * Released tokens are vacant if the predecessor is OUT in other views, or if a competing spare releases them too. So
     * the cause must last for this many retries, in which gossip arrives.
     */
    private static final int MIN_RELEASE_CHECK_COUNT = 10;

    private final HealingContext context;
    private final MembershipService membership;
    private final HealingPolicy policy;
    private final ConsentClient consent;

    private final Metrics.Counter startedCount;
    private final Map<NodeId, Attempt> attemptsBySubject = new TreeMap<>();

    /** Whether a check is scheduled, or a step is running that schedules one. */
    private boolean active;

    private int releaseCheckCount;
    private boolean predecessorRemains;

    /** The checks of the present rebuild that have found the disk full. */
    private long fullDiskCheckCount;

    /** Whether this process has yielded and not finished since. Two small spares would use up the daily limit in turns. */
    private boolean diskTooSmall;

    private static final class Attempt {
        final long dueNanos;
        long requestNanos;

        @Nullable
        String refusal;

        Attempt(long dueNanos) {
            this.dueNanos = dueNanos;
            this.requestNanos = dueNanos;
        }
    }

    HealingInitiator(HealingContext context, HealingPolicy policy, ConsentClient consent) {
        this.context = context;
        this.membership = context.membership();
        this.policy = policy;
        this.consent = consent;
        this.startedCount = context.environment()
                .metrics()
                .registerCounter("healing_started", "Members that this node has excluded");
    }

    /** Begins the periodic checks if there may be anything to do. */
    void requestCheck() {
        Member local = context.getLocalMember();
        if (!active
                && (local.isSuccessor()
                        || policy.getSubjects().stream().anyMatch(subject -> subject.rack() == local.rack()))) {
            scheduleCheck(CHECK_INTERVAL);
        } else if (!active) {
            attemptsBySubject.clear();
        }
    }

    Optional<Problem> findBlockedAttempt(String localName) {
        return attemptsBySubject.entrySet().stream()
                .filter(entry -> entry.getValue().refusal != null
                        && context.getTimeNanos() - entry.getValue().dueNanos > BLOCKED_THRESHOLD.toNanos())
                .findFirst()
                .map(entry -> new Problem(
                        ProblemKind.MOVE_BLOCKED,
                        localName,
                        "%s cannot heal %s: %s"
                                .formatted(
                                        localName,
                                        Objects.requireNonNull(membership.getMember(entry.getKey()))
                                                .name(),
                                        entry.getValue().refusal),
                        "restart the node that is DOWN, or remove that cause"));
    }

    private void scheduleCheck(Duration delay) {
        active = true;
        context.environment().loop().schedule(delay, this::runCheck);
    }

    private void runCheck() {
        Member local = context.getLocalMember();
        Member predecessor = local.findRemainingPredecessor(membership);
        List<Member> dueSubjects = updateAttempts(local);
        boolean lost = local.isSuccessor() && membership.getTokenMap().hasLostTokens(local.id());
        if (predecessorRemains != (predecessor != null) || (predecessor == null && !lost)) {
            releaseCheckCount = 0;
        }
        predecessorRemains = predecessor != null;
        boolean diskFull = local.isSuccessor() && !context.metadata().isDiskWritable();
        fullDiskCheckCount = local.isSuccessor() ? fullDiskCheckCount + (diskFull ? 1 : 0) : 0;
        diskTooSmall = local.healing().yielding() || (diskTooSmall && local.state() != NodeState.NORMAL);
        if (predecessor != null) {
            finishReplacement(predecessor);
        } else if (lost) {
            releaseTokensIfPersistent("another node has taken them");
        } else if (diskFull
                && !local.healing().yielding()
                && CHECK_INTERVAL
                                .multipliedBy(fullDiskCheckCount)
                                .compareTo(context.settings().delay())
                        >= 0) {
            yieldTokens();
        } else if (!dueSubjects.isEmpty()) {
            beginExclusion(dueSubjects.getFirst(), policy.isSpreading(local, dueSubjects.getFirst()));
        } else {
            active = false;
            requestCheck();
        }
    }

    /** Returns the subjects for which it is this node's turn, beginning with the one that it has not tried for longest. */
    private List<Member> updateAttempts(Member local) {
        long nowNanos = context.getTimeNanos();
        Map<NodeId, Attempt> previousAttempts = new HashMap<>(attemptsBySubject);
        attemptsBySubject.clear();
        List<Member> dueSubjects = new ArrayList<>();
        for (Member subject : policy.isSuspended() ? List.<Member>of() : policy.getSubjects()) {
            int turn = subject.rack() == local.rack()
                    ? policy.listInitiators(subject).indexOf(local)
                    : -1;
            if (turn >= 0 && isDue(subject)) {
                Attempt attempt = previousAttempts.getOrDefault(subject.id(), new Attempt(nowNanos));
                attemptsBySubject.put(subject.id(), attempt);
                if (nowNanos - attempt.dueNanos >= turn * TURN_DURATION.toNanos()) {
                    dueSubjects.add(subject);
                }
            }
        }
        dueSubjects.sort(Comparator.comparingLong(subject -> getAttempt(subject).requestNanos - nowNanos));
        return dueSubjects;
    }

    private Attempt getAttempt(Member subject) {
        return Objects.requireNonNull(attemptsBySubject.get(subject.id()));
    }

    /** It is false once the subject has restarted or has changed otherwise. */
    private boolean isDue(Member subject) {
        return policy.getSubjects().contains(subject)
                && policy.assessOutage(subject).reason() == HealingWait.CONSENT;
    }

    private void beginExclusion(Member subject, boolean spread) {
        Attempt attempt = getAttempt(subject);
        attempt.requestNanos = context.getTimeNanos();
        Runnable onConsent = () -> {
            attempt.refusal = null;
            if (!isDue(subject) || !policy.listInitiators(subject).contains(context.getLocalMember())) {
                scheduleCheck(CHECK_INTERVAL);
            } else if (spread) {
                excludeMember(subject, "its ranges spread over its rack");
            } else {
                context.environment().log().info("taking the tokens of " + describeSubject(subject));
                membership.publishChange(
                        local -> local.state().isStandby() ? local.succeed(subject) : local,
                        _ -> scheduleCheck(ANNOUNCEMENT_DELAY));
            }
        };
        Consumer<String> onRefusal = refusal -> {
            attempt.refusal = refusal;
            scheduleCheck(RETRY_INTERVAL);
        };
        if (diskTooSmall && !spread) {
            onRefusal.accept("its disk was too small for its last rebuild; enlarge it and restart the spare");
        } else {
            consent.requestConsent(subject, spread, onConsent, onRefusal);
        }
    }

    private void finishReplacement(Member predecessor) {
        consent.requestConsent(
                predecessor,
                false,
                () -> {
                    if (isDue(predecessor) && context.getLocalMember().isSuccessor()) {
                        excludeMember(predecessor, "this node rebuilds its ranges");
                    } else {
                        releaseTokensIfPersistent("healing of %s is no longer due".formatted(predecessor.name()));
                    }
                },
                refusal -> {
                    // The spare that has excluded it may be releasing the tokens in favour of this one.
                    if (refusal.endsWith(ConsentServer.ALREADY_EXCLUDED_REFUSAL)) {
                        releaseCheckCount = 0;
                    }
                    releaseTokensIfPersistent(refusal);
                });
    }

    /** The tokens stay here until another member takes them, so the rebuild goes on if space is freed first. */
    private void yieldTokens() {
        context.environment()
                .log()
                .warn(
                        "the disk has been full for --heal-delay-ms during the rebuild; asking healing to replace this node");
        membership.publishChange(
                local -> local.isSuccessor() ? local.withHealing(local.healing().asYielding()) : local,
                _ -> scheduleCheck(RETRY_INTERVAL));
    }

    private static String describeSubject(Member subject) {
        return subject.name() + (subject.healing().yielding() ? ", whose disk is too small" : ", which is unreachable");
    }

    private void excludeMember(Member subject, String consequence) {
        membership.publishExclusion(subject.id(), context.getUnixMinute(), failure -> {
            if (failure == null) {
                startedCount.increment();
                context.environment()
                        .log()
                        .warn("healing has excluded %s; %s".formatted(describeSubject(subject), consequence));
            }
            scheduleCheck(RETRY_INTERVAL);
        });
    }

    private void releaseTokensIfPersistent(String cause) {
        releaseCheckCount = membership.isIsolated() ? 0 : releaseCheckCount + 1;
        if (releaseCheckCount < MIN_RELEASE_CHECK_COUNT) {
            scheduleCheck(RETRY_INTERVAL);
            return;
        }
        context.environment().log().info("releasing the inherited tokens: " + cause);
        membership.publishChange(
                local -> local.isSuccessor() ? local.withState(NodeState.OUT) : local,
                _ -> scheduleCheck(RETRY_INTERVAL));
    }
}
