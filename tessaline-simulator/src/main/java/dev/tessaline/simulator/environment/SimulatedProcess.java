package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.simulator.time.VirtualEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One process of a host, from its start to its crash. It is the clock and the event log of its components. */
public final class SimulatedProcess implements Clock, EventLog {
    private static final long MAX_MONOTONIC_ORIGIN_NANOS = Duration.ofDays(365).toNanos();

    private final Simulation simulation;
    private final SimulatedHost host;
    private final LocalProcess localProcess;
    private final long monotonicOriginNanos;
    private final List<SimulatedLoop> loops;

    SimulatedProcess(Simulation simulation, SimulatedHost host, int dataLoopCount) {
        RandomGenerator random = simulation.createRandom();
        this.simulation = simulation;
        this.host = host;
        this.localProcess = new LocalProcess(
                random.nextLong(), () -> host.getDisk().getImage().getDurablePosition(), host.getSupportedLevel());
        this.monotonicOriginNanos = random.nextLong(MAX_MONOTONIC_ORIGIN_NANOS);
        this.loops = IntStream.rangeClosed(0, dataLoopCount)
                .mapToObj(this::createLoop)
                .toList();
    }

    private SimulatedLoop createLoop(int loopIndex) {
        VirtualEventLoop eventLoop = new VirtualEventLoop(simulation.getScheduler(), simulation.createRandom());
        return new SimulatedLoop(
                eventLoop,
                new Environment(eventLoop, this, simulation.createRandom(), this, host.getMetrics()),
                new SimulatedTransport(simulation.getNetwork(), this, loopIndex),
                new MessageDispatcher(localProcess),
                host.getDisk().openSession(eventLoop, this::getTimeNanos));
    }

    public SimulatedHost getHost() {
        return host;
    }

    public LocalProcess getLocalProcess() {
        return localProcess;
    }

    /** Returns the control loop followed by the data loops. */
    public List<SimulatedLoop> getLoops() {
        return loops;
    }

    public SimulatedLoop getControlLoop() {
        return loops.getFirst();
    }

    public List<SimulatedLoop> getDataLoops() {
        return loops.subList(1, loops.size());
    }

    public MetadataStore getMetadataStore() {
        return getControlLoop().store();
    }

    @Override
    public long getTimeNanos() {
        return monotonicOriginNanos + getControlLoop().eventLoop().getMonotonicNanos();
    }

    @Override
    public long getWallTimeMicros() {
        return host.getWallTimeMicros();
    }

    @Override
    public long getBootTimeMicros() {
        return host.getBootTimeMicros();
    }

    @Override
    public void info(String message) {
        simulation.log(host.getName(), message);
    }

    @Override
    public void warn(String message) {
        simulation.log(host.getName(), "WARN " + message);
    }

    void stop() {
        loops.forEach(loop -> loop.eventLoop().stop());
    }
}
