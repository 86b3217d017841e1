package dev.tessaline.core.node.discovery;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeMessages.Reservation;
import dev.tessaline.core.node.context.NodeMessages.ReservationRequest;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.CreationAttempt;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets at most one of the attempts that share a founder create a cluster. An initiator commits only once every founder,
 * itself included, is reserved for its attempt. Confined to the control loop.
 *
 * <p>Invariant: a founder passes from one attempt to a higher one only after the initiator of the former has seen the
 * latter while still blank, which ends the former. No timeout releases a founder. Reservations need no disk, because a
 * genesis record names processes, and a restarted process is no founder.
 */
final class FounderReservations {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_REQUESTS_PER_ROUND = 100;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    /** A founder that is silent for this long may run an earlier release, and also gets the requests of those. */
    private static final Duration OLD_RELEASE_DELAY = Duration.ofSeconds(3);

    /** A founder that answers a method supports its level. */
    private static final NavigableMap<FeatureLevel, RpcMethod<ReservationRequest, Reservation>> METHODS =
            new TreeMap<>(Map.of(
                    FeatureLevel.LEVEL_4, NodeMessages.RESERVE_FOR_LEVEL_4,
                    FeatureLevel.LEVEL_5, NodeMessages.RESERVE_FOR_LEVEL_5,
                    FeatureLevel.LEVEL_6, NodeMessages.RESERVE));

    /** After a sign of another attempt, a process starts none for one to two times this long. */
    private static final Duration BACKOFF = Duration.ofSeconds(2);

    private final ControlContext context;
    private final Discovery discovery;
    private final Set<CreationAttempt> attemptsOfOtherProcesses = new HashSet<>();
    private @Nullable CreationAttempt holder;
    private @Nullable LocalAttempt localAttempt;
    private @Nullable String failureMessage;
    private long highestRound;
    private long backoffDeadlineNanos;

    FounderReservations(ControlContext context, Discovery discovery) {
        this.context = context;
        this.discovery = discovery;
        this.backoffDeadlineNanos = context.getTimeNanos();
        Rpc.Server<ReservationRequest, Reservation> server =
                (_, request, reply) -> reply.accept(reserveProcess(request));
        getSupportedMethods().values().forEach(method -> context.rpc().register(method, server));
    }

    /**
     * Starts to reserve {@code founders} unless an attempt is under way, here or elsewhere. If it succeeds, {@code
     * onReserved} gets a feature level that every founder supports, and must end discovery before it returns.
     *
     * @throws AdminException once, if the previous attempt failed for a cause that needs the operator
     */
    void startAttemptIfIdle(List<Candidate> founders, Consumer<FeatureLevel> onReserved) throws AdminException {
        if (failureMessage != null) {
            AdminException failure = new AdminException(failureMessage);
            failureMessage = null;
            throw failure;
        }
        if (localAttempt == null && context.getTimeNanos() - backoffDeadlineNanos >= 0) {
            localAttempt = new LocalAttempt(founders, onReserved);
            localAttempt.sendRequests();
        }
    }

    /** Returns the founders that the running attempt of this process has not reserved yet. */
    List<String> listAwaitedNames() {
        return localAttempt == null
                ? List.of()
                : localAttempt.awaitedFounders.stream()
                        .map(Candidate::name)
                        .sorted()
                        .toList();
    }

    private Reservation reserveProcess(ReservationRequest request) {
        if (!discovery.isBlank()) {
            return new Reservation(null);
        }
        CreationAttempt attempt = request.attempt();
        observeAttempt(attempt);
        if (holder == null || (attempt.isAbove(holder) && holder.equals(request.ended()))) {
            holder = attempt;
        }
        return new Reservation(holder);
    }

    private void observeAttempt(CreationAttempt attempt) {
        highestRound = Math.max(highestRound, attempt.round());
        if (!isLocal(attempt)) {
            backoffDeadlineNanos = context.getTimeNanos()
                    + context.environment().random().nextLong(BACKOFF.toNanos(), 2 * BACKOFF.toNanos());
        }
        if (localAttempt != null && attempt.isAbove(localAttempt.attempt)) {
            localAttempt = null;
        }
    }

    /** Returns the methods of this process, the latest first. */
    private NavigableMap<FeatureLevel, RpcMethod<ReservationRequest, Reservation>> getSupportedMethods() {
        return METHODS.headMap(context.localProcess().getSupportedLevel(), true).descendingMap();
    }

    private boolean isLocal(CreationAttempt attempt) {
        return attempt.processId() == context.localProcess().getProcessId();
    }

    private final class LocalAttempt {
        private final CreationAttempt attempt = new CreationAttempt(
                ++highestRound,
                context.localProcess().getProcessId(),
                context.settings().name());
        private final long deadlineNanos = context.getTimeNanos() + ATTEMPT_TIMEOUT.toNanos();
        private final long oldReleaseDeadlineNanos = context.getTimeNanos() + OLD_RELEASE_DELAY.toNanos();
        private final List<Candidate> founders;
        private final Consumer<FeatureLevel> onReserved;
        private final Queue<Candidate> awaitedFounders;
        private final Set<String> answeredNames = new HashSet<>();
        private final Map<Candidate, FeatureLevel> founderLevels = new HashMap<>();
        private final Map<Candidate, CreationAttempt> earlierHolders = new HashMap<>();

        LocalAttempt(List<Candidate> founders, Consumer<FeatureLevel> onReserved) {
            this.founders = founders;
            this.onReserved = onReserved;
            this.awaitedFounders = new ArrayDeque<>(founders);
        }

        void sendRequests() {
            if (!equals(localAttempt)) {
                return;
            }
            if (context.getTimeNanos() - deadlineNanos > 0) {
                localAttempt = null;
                return;
            }
            for (int count = Math.min(awaitedFounders.size(), MAX_REQUESTS_PER_ROUND); count > 0; count--) {
                Candidate founder = awaitedFounders.remove();
                awaitedFounders.add(founder);
                getSupportedMethods().forEach((level, method) -> {
                    if (level == context.localProcess().getSupportedLevel()
                            || context.getTimeNanos() - oldReleaseDeadlineNanos > 0) {
                        sendRequest(founder, level, method);
                    }
                });
            }
            context.getLoop().schedule(REQUEST_INTERVAL, this::sendRequests);
        }

        private void sendRequest(
                Candidate founder, FeatureLevel level, RpcMethod<ReservationRequest, Reservation> method) {
            CreationAttempt earlier = earlierHolders.get(founder);
            boolean ended = earlier != null && answeredNames.contains(earlier.initiatorName());
            context.rpc()
                    .call(
                            method,
                            founder.address(),
                            new ReservationRequest(attempt, ended ? earlier : null),
                            Discovery.CALL_TIMEOUT,
                            (stamp, reservation) -> {
                                founderLevels.merge(founder, level, BinaryOperator.maxBy(Comparator.naturalOrder()));
                                handleReply(founder, stamp, reservation.holder());
                            });
        }

        /** The members raise a level that is too low as soon as all of them run. */
        private FeatureLevel selectFirstLevel() {
            return Collections.min(founderLevels.values());
        }

        private void handleReply(Candidate founder, ProcessStamp stamp, @Nullable CreationAttempt founderHolder) {
            if (!equals(localAttempt)) {
                return;
            }
            if (founderHolder == null || stamp.processId() != founder.processId() || !discovery.isBlank()) {
                localAttempt = null;
                return;
            }
            answeredNames.add(founder.name());
            if (!founderHolder.equals(attempt)) {
                handleRefusal(founder, founderHolder);
            } else if (awaitedFounders.remove(founder)) {

                if (awaitedFounders.isEmpty()) {
                    localAttempt = null;
                    onReserved.accept(selectFirstLevel());
                }
            }
        }

        private void handleRefusal(Candidate founder, CreationAttempt other) {
            earlierHolders.put(founder, other);
            observeAttempt(other);
            if (founders.stream().noneMatch(candidate -> candidate.name().equals(other.initiatorName()))) {
                localAttempt = null;
                failureMessage =
                        ("node %1$s is reserved by an init through node %2$s, which may have created a cluster;"
                                        + " make %2$s reachable, or if it is gone for good, restart the blank nodes")
                                .formatted(founder.name(), other.initiatorName());
            } else if (founders.stream().noneMatch(candidate -> candidate.processId() == other.processId())
                    && attemptsOfOtherProcesses.add(other)) {
                // The founder with the initiator's name may be its predecessor, whose answer proves nothing. Only
                // its successor can answer an attempt that starts from now on.
                localAttempt = null;
            }
        }
    }
}
