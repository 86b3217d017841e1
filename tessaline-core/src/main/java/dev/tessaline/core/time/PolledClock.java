package dev.tessaline.core.time;

import static dev.tessaline.core.time.TimeEstimate.MAX_ROUTINE_STEP_MICROS;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Cluster time as the monotonic clock plus an offset, which a subclass estimates in rounds. Any thread may call the
 * methods of {@link ClusterClock}; the rest is confined to the control loop.
 *
 * <p>The monotonic clock stops while a machine is suspended, which looks like a jump of the wall clock. So after a jump
 * the old time is unknown until the round that the jump triggers has confirmed it. A pause that stops both clocks shows
 * only in the time that peers advertise, which triggers a round in the same way. So does a jump of both clocks ahead,
 * and a large one also makes the last round look outdated.
 */
abstract class PolledClock implements ClusterClock {
    static final long TOLERANCE_MICROS = TOLERANCE.toNanos() / 1000;

    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

    /** Exceeds the time from the start of one round to the end of the next, even if no peer answers. */
    private static final long MAX_ROUND_AGE_MICROS = 6_000_000;

    private final EventLoop loop;
    private final Clock clock;

    /** True while a round is running or has been requested, and before the start. */
    private final AtomicBoolean roundPending = new AtomicBoolean(true);

    /** Spans the offsets that peers have advertised since the last round started, if they differ from the local one. */
    private final AtomicReference<@Nullable TimeBounds> peerOffsets = new AtomicReference<>();

    private final AtomicInteger stepCount = new AtomicInteger();

    /** The estimated offset as of the last step. */
    private long stepOffsetMicros;

    private Cancellable roundTimer = Cancellable.NONE;
    private volatile State state = new State(TimeEstimate.NONE, 0, null);

    /** The monotonic time at which the last round started that has confirmed or extended the estimate. */
    private volatile long lastRoundMicros;

    /** Like {@link #lastRoundMicros}, but the end of a round without an exact result, which outlasts the tolerance. */
    private volatile long lastCheckMicros;

    /** An estimate, and the offsets of the local wall clock and of the peers when its round started. */
    private record State(
            TimeEstimate estimate,
            long wallOffsetMicros,
            @Nullable TimeBounds peerOffsets) {
        TimeEstimate getValidEstimate(long presentOffsetMicros) {
            return Math.abs(presentOffsetMicros - wallOffsetMicros) <= MAX_ROUTINE_STEP_MICROS
                    ? estimate
                    : TimeEstimate.NONE;
        }
    }

    PolledClock(Environment environment) {
        this.loop = environment.loop();
        this.clock = environment.clock();
    }

    /** Polls the racks, and then calls {@link #publishEstimate} with {@code checkedPeerOffsets}, and {@link #finishRound}. */
    abstract void runRound(@Nullable TimeBounds checkedPeerOffsets);

    @Override
    public TimeBounds getTime() {
        long monotonicMicros = getMonotonicMicros();
        TimeBounds offsets =
                getValidEstimate(clock.getWallTimeMicros() - monotonicMicros).bounds();
        if (offsets.isKnown() && isLastRoundRecent(monotonicMicros)) {
            return offsets.addMicros(monotonicMicros);
        }
        requestRound();
        return TimeBounds.UNKNOWN;
    }

    @Override
    public TimeBounds getRecentlyCheckedTime() {
        long checkMicros = lastCheckMicros;
        TimeBounds now = getTime();
        if (getMonotonicMicros() - checkMicros <= TOLERANCE_MICROS) {
            return now;
        }
        requestRound();
        return TimeBounds.UNKNOWN;
    }

    @Override
    public TimeBounds getTimeAfter(long peerTimeMillis) {
        State checkedState = state;
        TimeBounds now = getTime();
        long peerTimeMicros = Math.clamp(peerTimeMillis, 0, TimeBounds.MAX_MICROS / 1000) * 1000;
        if (peerTimeMillis == NO_PEER_TIME
                || now.getDistanceMicros(TimeBounds.ofExact(peerTimeMicros)) <= TOLERANCE_MICROS) {
            return now;
        }
        TimeBounds offset = TimeBounds.ofExact(peerTimeMicros - getMonotonicMicros());
        peerOffsets.updateAndGet(offsets -> offsets == null ? offset : offsets.extendTo(offset));
        // A round that started after such a time arrived has refuted it, so a wrong or slow peer delays requests once.
        if (checkedState.peerOffsets != null
                && checkedState.peerOffsets.getDistanceMicros(offset) <= TOLERANCE_MICROS) {
            return now;
        }
        requestRound();
        return TimeBounds.UNKNOWN;
    }

    @Override
    public int getStepCount() {
        return stepCount.get();
    }

    final void startRound() {
        roundTimer.cancel();
        runRound(peerOffsets.getAndSet(null));
    }

    /** Publishes the result of the round that began at {@code startMicros}. An unknown one extends the last estimate,
     * unless the monotonic clock may have jumped since. */
    final void publishEstimate(
            TimeEstimate estimate, long startMicros, long wallOffsetMicros, @Nullable TimeBounds checkedPeerOffsets) {
        if (estimate.bounds().isKnown()) {
            if (Math.abs(estimate.bounds().latestMicros() - stepOffsetMicros) > TOLERANCE_MICROS / 2) {
                stepOffsetMicros = estimate.bounds().latestMicros();
                stepCount.incrementAndGet();
            }
            state = new State(estimate, wallOffsetMicros, checkedPeerOffsets);
        } else if (!isLastRoundRecent(startMicros)) {
            return;
        }
        lastRoundMicros = startMicros;
        lastCheckMicros = estimate.bounds().isExact() ? startMicros : getMonotonicMicros();
    }

    /** Schedules the next round, and lets a reader of an unknown time start it earlier. */
    final void finishRound() {
        roundTimer = loop.schedule(getTime().isExact() ? ROUND_INTERVAL : UNKNOWN_TIME_RETRY_DELAY, this::requestRound);
        roundPending.set(false);
    }

    /** Returns false after a long pause of the process, or a large jump of the monotonic clock. */
    private boolean isLastRoundRecent(long monotonicMicros) {
        return monotonicMicros - lastRoundMicros <= MAX_ROUND_AGE_MICROS;
    }

    final TimeEstimate getLastEstimate() {
        return state.estimate;
    }

    /** Returns the last estimate, or none if the wall clock, now at offset {@code wallOffsetMicros}, has jumped since. */
    final TimeEstimate getValidEstimate(long wallOffsetMicros) {
        return state.getValidEstimate(wallOffsetMicros);
    }

    final long getMonotonicMicros() {
        return clock.getTimeNanos() / 1000;
    }

    private void requestRound() {
        if (roundPending.compareAndSet(false, true)) {
            loop.execute(this::startRound);
        }
    }
}
