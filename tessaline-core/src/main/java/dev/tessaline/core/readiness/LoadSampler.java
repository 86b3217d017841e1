package dev.tessaline.core.readiness;

import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.context.RequestHealth.Stage;
import dev.tessaline.core.replication.context.RequestHealth.Total;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Takes the {@link LoadSample}s of this node. Confined to the control loop.
 *
 * <p>A request that waits in a socket is not timed, so a node without CPU time could have short rounds. While there is load,
 * the lateness of a timer on each data loop stands for that wait.
 */
public final class LoadSampler {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);

    /** What {@linkplain EventLoop#isBatching batching} adds to the delay. It saves CPU time, so it is no reason to shed load. */
    private static final long BATCHING_DELAY_MICROS = 2000;

    private final Clock clock;
    private final RequestHealth health;
    private final List<LoopProbe> probes;
    private final Map<Stage, Total> previousTotals = new EnumMap<>(Stage.class);

    private Supplier<Total> commandTotal = () -> Total.ZERO;
    private Total previousCommands = Total.ZERO;
    private volatile boolean hasLoad;

    public LoadSampler(Clock clock, RequestHealth health, List<EventLoop> dataLoops) {
        this.clock = clock;
        this.health = health;
        this.probes = dataLoops.stream().map(LoopProbe::new).toList();
    }

    void setCommandTotal(Supplier<Total> supplier) {
        commandTotal = supplier;
    }

    /** Returns the sample of the time since the previous call. */
    LoadSample takeSample(int share) {
        Total rounds = takeEvents(Stage.ROUND);
        Total stores = takeEvents(Stage.LOCAL_STORE);
        long failureCount = takeEvents(Stage.FAILED_ROUND).count();
        Total loopWaits = takeEvents(Stage.LOOP_WAIT);
        Total queries = takeEvents(Stage.LOCAL_QUERY);
        // A node that coordinates counts its reads as rounds.
        long eventCount = Math.max(rounds.count(), queries.count()) + stores.count() + failureCount;
        hasLoad = eventCount > 0;
        if (hasLoad) {
            probes.forEach(LoopProbe::start);
        }
        Total commands = commandTotal.get().subtract(previousCommands);
        previousCommands = previousCommands.add(commands);
        // A command includes its wait for admission, but a timeout may be the fault of other nodes.
        long requestMicros = Math.max(
                getMeanMicros(rounds.count() > 0 ? rounds : queries), failureCount == 0 ? getMeanMicros(commands) : 0);
        long delayMicros = getMeanMicros(loopWaits) + requestMicros + getMeanMicros(stores);
        if (probes.stream().anyMatch(probe -> probe.loop.isBatching())) {
            delayMicros = Math.max(0, delayMicros - BATCHING_DELAY_MICROS);
        }
        return new LoadSample(share, eventCount, delayMicros, rounds.count() > 0, failureCount > 0);
    }

    private Total takeEvents(Stage stage) {
        Total previous = previousTotals.getOrDefault(stage, Total.ZERO);
        Total current = health.getTotal(stage);
        previousTotals.put(stage, current);
        return current.subtract(previous);
    }

    private static long getMeanMicros(Total total) {
        return Math.max(0, total.durationNanos()) / Math.max(1, total.count()) / 1000;
    }

    private final class LoopProbe {
        private final EventLoop loop;
        private final AtomicBoolean running = new AtomicBoolean();

        LoopProbe(EventLoop loop) {
            this.loop = loop;
        }

        void start() {
            if (running.compareAndSet(false, true)) {
                loop.execute(this::scheduleTimer);
            }
        }

        private void scheduleTimer() {
            if (!hasLoad) {
                running.set(false);
                return;
            }
            long dueNanos = clock.getTimeNanos() + PROBE_INTERVAL.toNanos();
            loop.schedule(PROBE_INTERVAL, () -> {
                recordLateness(Math.max(0, clock.getTimeNanos() - dueNanos));
                scheduleTimer();
            });
        }

        /** Also counts the timers that would have become due during a stall. */
        private void recordLateness(long firstLatenessNanos) {
            for (long nanos = firstLatenessNanos; nanos >= 0; nanos -= PROBE_INTERVAL.toNanos()) {
                health.addEvents(Stage.LOOP_WAIT, 1, nanos);
            }
        }
    }
}
