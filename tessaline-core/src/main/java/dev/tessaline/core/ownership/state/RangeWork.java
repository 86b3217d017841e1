package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The volatile progress of the procedures that run on one range. It exists only while the range waits for something. */
public final class RangeWork {
    /** The timeouts of a range. */
    public enum Timeout {
        SECOND_WITNESS,
        PREDECESSOR,
        HANDOFF_DELAY,
        ADMITTED_HANDOFF,
        OTHER_RACK_HANDOFF,
        HANDOFF_RETRY,
        PENDING_NODE,
        UNKNOWN_OWNER,
        NON_VOTING_OWNER,
        SILENT_OWNER,
        EXCLUDED_OWNER,
        COMPETING_CLAIM,
        BLOCKED_CLAIM,
        RECOVERY_DELAY
    }

    /** What the range waits for, and the uptimes at which {@code kind} and {@code cause} took their values. */
    public record Wait(MoveKind kind, WaitCause cause, NodeId peer, long kindStartNanos, long causeStartNanos) {}

    public final List<RangeCall> calls = new ArrayList<>();
    public final List<SnapshotPull> pulls = new ArrayList<>();

    public TakeoverState takeover = TakeoverState.Unclaimed.IDLE;
    public RestartState restart = RestartState.QUEUED;
    public SenderState sender = SenderState.IDLE;
    public AbortHistory aborts = AbortHistory.EMPTY;

    /** Whether the store is ready for a handoff under the present entry, once the range is no longer discarding. */
    public boolean copyPrepared;

    /** How many snapshots of the handoff under the present entry have failed. */
    public int failedSnapshotCount;

    public boolean recoveryRequested;

    /** The process of each member as of the latest request for a recovery. */
    public Map<NodeId, ProcessRef> recoveryProcesses = Map.of();

    private final Map<Timeout, Long> deadlinesNanos = new EnumMap<>(Timeout.class);
    private @Nullable Wait previousWait;
    private @Nullable Wait wait;
    private long nowNanos;
    private long wakeNanos;

    RangeWork() {}

    RangeWork(RangeWork other) {
        other.calls.forEach(call -> calls.add(new RangeCall(call)));
        pulls.addAll(other.pulls);
        takeover = other.takeover;
        restart = other.restart;
        sender = other.sender;
        aborts = other.aborts;
        copyPrepared = other.copyPrepared;
        failedSnapshotCount = other.failedSnapshotCount;
        recoveryRequested = other.recoveryRequested;
        recoveryProcesses = other.recoveryProcesses;

        deadlinesNanos.putAll(other.deadlinesNanos);
        wait = other.wait;
        wakeNanos = other.wakeNanos;
    }

    /** Begins a run of the procedures, which state again every call that they need and what they wait for. */
    public void beginRun(long uptimeNanos, Duration maxSleep) {
        nowNanos = uptimeNanos;
        wakeNanos = uptimeNanos + maxSleep.toNanos();
        if (wait != null) {
            previousWait = wait;
        }
        wait = null;
        if (sender == SenderState.QUEUED) {
            sender = SenderState.IDLE;
        }
        calls.forEach(call -> call.setInUse(false));
    }

    /** Keeps the range active. The first call of a run gives its status. */
    public void waitFor(MoveKind kind, WaitCause cause, NodeId peer) {
        if (wait != null) {
            return;
        }
        if (previousWait == null || previousWait.kind != kind) {
            wait = new Wait(kind, cause, peer, nowNanos, nowNanos);
        } else {
            long causeStartNanos = previousWait.cause == cause ? previousWait.causeStartNanos : nowNanos;
            wait = new Wait(kind, cause, peer, previousWait.kindStartNanos, causeStartNanos);
        }
    }

    /** Accepts the losses that preceded {@code processes}, and drops the replies that may predate them. */
    public void requestRecovery(Map<NodeId, ProcessRef> processes) {
        recoveryRequested = true;
        recoveryProcesses = processes;
        calls.clear();
    }

    public void recordAbortedHandoff() {
        aborts = aborts.withAbort(nowNanos);
        resetTimeout(Timeout.HANDOFF_RETRY);
    }

    public @Nullable Wait getWait() {
        return wait;
    }

    /** Returns whether the range waited for {@code cause} when this run began. */
    public boolean wasWaitingFor(WaitCause cause) {
        return previousWait != null && previousWait.cause == cause;
    }

    /** Returns how long the range had waited for one cause when this run began. */
    public Duration getWaitDuration() {
        return Duration.ofNanos(previousWait == null ? 0 : nowNanos - previousWait.causeStartNanos);
    }

    /** Starts {@code timeout} unless it runs already, and returns whether it has expired. */
    public boolean awaitTimeout(Timeout timeout, Duration duration) {
        long deadlineNanos = deadlinesNanos.computeIfAbsent(timeout, _ -> nowNanos + duration.toNanos());
        if (nowNanos >= deadlineNanos) {
            return true;
        }
        wakeBy(deadlineNanos);
        return false;
    }

    public boolean isTimeoutStarted(Timeout timeout) {
        return deadlinesNanos.containsKey(timeout);
    }

    /** Starts {@code timeout} between two runs of the procedures. */
    public void startTimeout(Timeout timeout, long deadlineNanos) {
        deadlinesNanos.put(timeout, deadlineNanos);
    }

    public boolean isTimeoutRunning(Timeout timeout, long uptimeNanos) {
        return uptimeNanos < deadlinesNanos.getOrDefault(timeout, 0L);
    }

    public void resetTimeout(Timeout timeout) {
        deadlinesNanos.remove(timeout);
    }

    public void wakeBy(long uptimeNanos) {
        wakeNanos = Math.min(wakeNanos, uptimeNanos);
    }

    public long getWakeNanos() {
        return wakeNanos;
    }

    public List<SnapshotPull> getPulls(MoveKind purpose) {
        return pulls.stream().filter(pull -> pull.purpose() == purpose).toList();
    }

    /** Drops the snapshots of {@code purpose} and the replies that led to them, so that the procedure asks again. */
    public void resetPulls(MoveKind purpose) {
        pulls.removeIf(pull -> pull.purpose() == purpose);
        calls.clear();
    }

    /** Drops everything that was asked, transferred or timed under the previous entry of the local rack. */
    void resetForNewEntry() {
        copyPrepared = false;
        failedSnapshotCount = 0;
        if (takeover == TakeoverState.Unclaimed.FINISHING) {
            takeover = TakeoverState.Unclaimed.IDLE;
        }
        resetPulls(MoveKind.RESTART);
        resetPulls(MoveKind.HANDOFF_IN);
        deadlinesNanos.keySet().removeIf(timeout -> timeout != Timeout.RECOVERY_DELAY);
    }

    public boolean hasClaim() {
        return takeover instanceof TakeoverState.Claimed;
    }

    /** Ends the running takeover or recovery, if any, and continues in {@code state}. */
    public void resetTakeover(TakeoverState state) {
        takeover = state;
        resetPulls(MoveKind.TAKEOVER);
        resetPulls(MoveKind.RECOVERY);
    }
}
