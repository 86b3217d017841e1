package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.simulator.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine with an address, a disk, a wall clock and a boot clock. It runs at most one process at a time. */
public final class SimulatedHost {
    /** The true wall time at the start of every simulation: 2026-01-01T00:00:00Z. */
    public static final long START_WALL_TIME_MICROS = 1_767_225_600_000_000L;

    private static final int CLIENT_PORT = 7379;

    private final Simulation simulation;
    private final NodeAddress address;
    private final SimulatedDisk disk;
    private final SimulatedMetrics metrics = new SimulatedMetrics();
    private final TrafficCounter sentTraffic = new TrafficCounter();
    private @Nullable SimulatedProcess process;
    private long clockSkewNanos;
    private long bootClockOriginNanos;
    private boolean inWallClockRange = true;
    private FeatureLevel supportedLevel = FeatureLevel.LATEST;

    SimulatedHost(Simulation simulation, String name) {
        this.simulation = simulation;
        this.address = new NodeAddress(name, CLIENT_PORT);
        this.disk = new SimulatedDisk(
                simulation.getScheduler(), simulation.createRandom(), this::getBootTimeMicros, this::getWallTimeMicros);
        restartBootClock();
    }

    /** Starts a process with a control loop and {@code dataLoopCount} data loops, on which nothing runs yet. */
    public SimulatedProcess startProcess(int dataLoopCount) {
        if (process != null) {
            throw new IllegalStateException("host %s already runs a process".formatted(this));
        }
        process = new SimulatedProcess(simulation, this, dataLoopCount);
        return process;
    }

    /** Ends the process, if any, as a power loss does. Messages that it has sent stay in flight. */
    public void crash() {
        if (process != null) {
            process.stop();
            process = null;
            disk.losePower();
        }
    }

    /** Ends the process, if any, together with the machine's memory. */
    public void reboot() {
        crash();
        disk.discardProof();
        restartBootClock();
    }

    private void restartBootClock() {
        bootClockOriginNanos = simulation.getScheduler().getTimeNanos();
    }

    /** Freezes every event loop of the process for {@code duration}. Its clocks keep running. */
    public void pause(Duration duration) {
        getProcess().getLoops().forEach(loop -> loop.eventLoop().pause(duration));
    }

    /** Stops the process and its monotonic clock until the result is run. The wall clock and the boot clock keep running. */
    public Runnable suspend() {
        List<SimulatedLoop> loops = getProcess().getLoops();
        loops.forEach(loop -> loop.eventLoop().suspend());
        return () -> loops.forEach(loop -> loop.eventLoop().endSuspension());
    }

    /** Like {@link #suspend}, but all clocks stay behind by the duration, as after a pause of a virtual machine. */
    public Runnable suspendWithWallClock() {
        long startNanos = simulation.getScheduler().getTimeNanos();
        SimulatedProcess suspendedProcess = getProcess();
        Runnable resume = suspend();
        return () -> {
            Duration duration = Duration.ofNanos(simulation.getScheduler().getTimeNanos() - startNanos);
            setClockSkew(Duration.ofNanos(clockSkewNanos).minus(duration));
            if (suspendedProcess.equals(process)) {
                delayBootClock(duration);
            }
            resume.run();
        };
    }

    /** Steps the wall clock and the monotonic clock ahead together, as a jump of their clock source does. */
    public void advanceClockSource(Duration duration) {
        getProcess().getLoops().forEach(loop -> loop.eventLoop().advanceClock(duration));
        if (!inWallClockRange) {
            // A step within the tolerance lasts until the next round.
            simulation.getWallClockRange().recordSkew(ClusterClock.TOLERANCE.toNanos());
        }
        setClockSkew(Duration.ofNanos(clockSkewNanos).plus(duration));
    }

    /** Leaves the boot clock as if it had stopped for {@code duration}. */
    public void delayBootClock(Duration duration) {
        bootClockOriginNanos += duration.toNanos();
    }

    long getBootTimeMicros() {
        return (simulation.getScheduler().getTimeNanos() - bootClockOriginNanos) / 1000;
    }

    /** Steps the wall clock to the true time plus {@code skew}. */
    public void setClockSkew(Duration skew) {
        clockSkewNanos = skew.toNanos();
        if (inWallClockRange) {
            simulation.getWallClockRange().recordSkew(clockSkewNanos);
        }
    }

    /** Makes the checkers allow no effect of this host's wall clock. */
    public void excludeFromWallClockRange() {
        inWallClockRange = false;
    }

    public long getWallTimeMicros() {
        return START_WALL_TIME_MICROS + (simulation.getScheduler().getTimeNanos() + clockSkewNanos) / 1000;
    }

    /** Selects the release of the later processes by the highest feature level that it supports. */
    public void setSupportedLevel(FeatureLevel level) {
        supportedLevel = level;
    }

    public FeatureLevel getSupportedLevel() {
        return supportedLevel;
    }

    /** Returns the wall clock as a cluster time, for components that run without a whole node. */
    public TimeBounds getUnsynchronizedTime() {
        return TimeBounds.ofExact(getWallTimeMicros());
    }

    public boolean isRunning() {
        return process != null;
    }

    public SimulatedProcess getProcess() {
        if (process == null) {
            throw new IllegalStateException("host %s runs no process".formatted(this));
        }
        return process;
    }

    public String getName() {
        return address.host();
    }

    public NodeAddress getAddress() {
        return address;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedMetrics getMetrics() {
        return metrics;
    }

    public TrafficCounter getSentTraffic() {
        return sentTraffic;
    }

    @Override
    public String toString() {
        return getName();
    }
}
