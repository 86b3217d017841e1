package dev.tessaline.core.time;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps this node's cluster time: the monotonic clock plus an offset that follows the racks' wall clocks by the rule of {@link
 * TimeEstimate}. Any thread may call {@link #getTime}; the rest is confined to the control loop.
 *
 * <p>A routine round reads one node per rack, so traffic does not grow with the cluster. The first estimate and every large
 * step need a full round of several nodes per rack, so that single wrong clocks in different racks cannot combine.
 *
 * <p>The monotonic clock stops while a machine is suspended, which looks like a forward jump of the wall clock. So the time is
 * unknown from such a jump until the round that it triggers has ended.
 */
public final class ClusterTimeService implements ClusterClock {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
    private static final Duration UNKNOWN_TIME_ROUND_INTERVAL = Duration.ofMillis(10);
    private static final int FULL_ROUND_NODES_PER_RACK = 5;
    private static final long MAX_ROUTINE_STEP_MICROS = 100_000;

    private final Environment environment;
    private final Clock clock;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView cluster;
    private final ClockMonitor monitor;

    /** True while a round is running or has been requested, and before the start. */
    private final AtomicBoolean roundPending = new AtomicBoolean(true);

    private Cancellable roundTimer = () -> {};
    private volatile State state = new State(TimeEstimate.NONE, 0);

    /** An estimate, and the offset of the local wall clock when its round started. */
    private record State(TimeEstimate estimate, long wallOffsetMicros) {}

    public ClusterTimeService(Environment environment, Rpc rpc, LocalProcess localProcess, ClusterView cluster) {
        this.environment = environment;
        this.clock = environment.clock();
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.cluster = cluster;
        this.monitor = new ClockMonitor(environment, this::getStatus);
        rpc.register(ClockReading.READ_CLOCKS, (_, _, reply) -> reply.accept(readClocks()));
    }

    /** Starts the rounds. The cluster view must hold the local member. */
    public void start() {
        startRound();
    }

    @Override
    public TimeBounds getTime() {
        State current = state;
        // In this order, a pause between the two readings does not look like a forward jump.
        long wallTimeMicros = clock.getWallTimeMicros();
        long monotonicMicros = getMonotonicMicros();
        if (current.estimate.bounds().isKnown()
                && wallTimeMicros - monotonicMicros - current.wallOffsetMicros <= MAX_ROUTINE_STEP_MICROS) {
            return current.estimate.bounds().addMicros(monotonicMicros);
        }
        requestRound();
        return TimeBounds.UNKNOWN;
    }

    public ClockStatus getStatus() {
        TimeBounds bounds = state.estimate.bounds();
        if (!bounds.isKnown()) {
            return new ClockStatus(false, 0);
        }
        long wallOffsetMicros = clock.getWallTimeMicros() - getMonotonicMicros();
        long leadMicros = wallOffsetMicros - bounds.earliestMicros();
        long lagMicros = bounds.latestMicros() - wallOffsetMicros;
        return new ClockStatus(bounds.isExact(), (leadMicros > lagMicros ? leadMicros : -lagMicros) / 1000);
    }

    private void requestRound() {
        if (roundPending.compareAndSet(false, true)) {
            environment.loop().execute(this::startRound);
        }
    }

    private void startRound() {
        roundTimer.cancel();
        new Update(getTime().isExact() ? 1 : FULL_ROUND_NODES_PER_RACK).start();
    }

    /** Chooses random peers so that each rack has up to {@code nodesPerRack} nodes in the round, counting {@code local}. */
    private List<Member> choosePeers(Member local, int nodesPerRack) {
        List<Member> peers = new ArrayList<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            List<Member> candidates = new ArrayList<>(listCandidates(rack));
            for (int count = rack == local.rack() ? 1 : 0; count < nodesPerRack && !candidates.isEmpty(); count++) {
                peers.add(candidates.remove(environment.random().nextInt(candidates.size())));
            }
        }
        return peers;
    }

    /** Lists the peers in {@code rack} that are UP, or all if none is, because a verdict can be outdated. */
    private List<Member> listCandidates(int rack) {
        List<Member> peers = cluster.getMembers().stream()
                .filter(member -> member.rack() == rack
                        && !member.state().isDeparted()
                        && !member.id().equals(localProcess.getNodeId()))
                .toList();
        List<Member> upPeers =
                peers.stream().filter(peer -> cluster.isUp(peer.id())).toList();
        return upPeers.isEmpty() ? peers : upPeers;
    }

    private ClockReading readClocks() {
        OptionalLong offsetMicros = state.estimate.offsetMicros();
        return new ClockReading(
                clock.getWallTimeMicros(),
                offsetMicros.isPresent()
                        ? OptionalLong.of(getMonotonicMicros() + offsetMicros.getAsLong())
                        : offsetMicros);
    }

    private long getMonotonicMicros() {
        return clock.getTimeNanos() / 1000;
    }

    /** Runs one round and publishes its result. */
    private final class Update implements SamplingRound.Listener {
        private final int nodesPerRack;
        private final Member local = Objects.requireNonNull(cluster.getMember(localProcess.getNodeId()));
        private final ClockSample localSample =
                new ClockSample(local.rack(), getMonotonicMicros(), readClocks(), getMonotonicMicros());
        private final long wallOffsetMicros = localSample.getWallOffset().latestMicros();

        Update(int nodesPerRack) {
            this.nodesPerRack = nodesPerRack;
        }

        void start() {
            new SamplingRound(environment, rpc, choosePeers(local, nodesPerRack), this).start(localSample);
        }

        @Override
        public boolean isSufficient(List<ClockSample> samples) {
            return computeEstimate(samples).bounds().isExact();
        }

        @Override
        public void onFinished(List<ClockSample> samples) {
            TimeEstimate estimate = computeEstimate(samples);
            if (estimate.bounds().isKnown()) {
                long stepMicros =
                        estimate.bounds().extendTo(state.estimate.bounds()).getWidthMicros();
                if (stepMicros > MAX_ROUTINE_STEP_MICROS && nodesPerRack < FULL_ROUND_NODES_PER_RACK) {
                    new Update(FULL_ROUND_NODES_PER_RACK).start();
                    return;
                }
                TimeBounds previousBounds = state.estimate.bounds();
                state = new State(estimate, wallOffsetMicros);
                monitor.logChanges(previousBounds, estimate.bounds());
            }
            Duration delay = getTime().isKnown() ? ROUND_INTERVAL : UNKNOWN_TIME_ROUND_INTERVAL;
            roundTimer = environment.loop().schedule(delay, ClusterTimeService.this::requestRound);
            roundPending.set(false);
        }

        /** Below level 2, peers may run a release that does not answer, so a node cannot wait for their agreement. */
        private TimeEstimate computeEstimate(List<ClockSample> samples) {
            TimeEstimate estimate = state.estimate.applySamples(samples, wallOffsetMicros);
            return localProcess.isActive(FeatureLevel.LEVEL_2) ? estimate : estimate.assumeLocalClock(wallOffsetMicros);
        }
    }
}
