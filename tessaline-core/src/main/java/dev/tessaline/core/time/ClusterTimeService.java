package dev.tessaline.core.time;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.MetadataStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Keeps this node's cluster time: the monotonic clock plus an offset that follows the racks' wall clocks by the rule of {@link
 * TimeEstimate}. Any thread may call {@link #getTime}; the rest is confined to the control loop.
 *
 * <p>A routine round reads one node per rack, so traffic does not grow with the cluster. The first estimate and every large
 * step need a full round of several nodes per rack, so that single wrong clocks in different racks cannot combine.
 *
 * <p>The monotonic clock stops while a machine is suspended, which looks like a jump of the wall clock. So after a jump the
 * old time is neither used nor passed on until the round that the jump triggers has confirmed it. A pause that stops both
 * clocks shows only in the time that peers advertise, which triggers a round in the same way.
 */
public final class ClusterTimeService implements ClusterClock {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

    private static final int FULL_ROUND_NODES_PER_RACK = 5;
    private static final long MAX_ROUTINE_STEP_MICROS = 100_000;
    private static final long NO_PEER_OFFSET = Long.MIN_VALUE;

    private final Environment environment;
    private final Clock clock;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView cluster;
    private final RememberedTime rememberedTime;
    private final BootClockCheck bootClockCheck;

    /** True while a round is running or has been requested, and before the start. */
    private final AtomicBoolean roundPending = new AtomicBoolean(true);

    /** The highest offset that a peer has advertised since the last round started, among those that are ahead of this node's. */
    private final AtomicLong peerOffsetMicros = new AtomicLong(NO_PEER_OFFSET);

    private final Map<Integer, List<Member>> candidatesByRack = new HashMap<>();
    private Cancellable roundTimer = () -> {};
    private volatile State state = new State(TimeEstimate.NONE, 0, NO_PEER_OFFSET);

    /** An estimate, and the offsets of the local wall clock and of the peers when its round started. */
    private record State(TimeEstimate estimate, long wallOffsetMicros, long peerOffsetMicros) {
        /** Returns the estimate, or none if the wall clock, whose offset is now {@code presentOffsetMicros}, has jumped since. */
        TimeEstimate getValidEstimate(long presentOffsetMicros) {
            return Math.abs(presentOffsetMicros - wallOffsetMicros) <= MAX_ROUTINE_STEP_MICROS
                    ? estimate
                    : TimeEstimate.NONE;
        }
    }

    public ClusterTimeService(
            Environment environment,
            Rpc rpc,
            LocalProcess localProcess,
            ClusterView cluster,
            MetadataStore metadata,
            LocalHealth health) {
        this.environment = environment;
        this.clock = environment.clock();
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.cluster = cluster;
        this.rememberedTime = new RememberedTime(metadata, clock);
        this.bootClockCheck = new BootClockCheck(environment, rpc, cluster, metadata);
        new ClockMonitor(this::getWallClockError).register(environment.metrics(), health);
        rpc.register(ClockReading.READ_CLOCKS, (_, _, reply) -> reply.accept(readClocks()));
    }

    /** Starts the rounds. The cluster view must hold the local member. */
    public void start() {
        cluster.addListener(candidatesByRack::clear);
        startRound();
    }

    public BootClockCheck getBootClockCheck() {
        return bootClockCheck;
    }

    @Override
    public TimeBounds getTime() {
        long monotonicMicros = getMonotonicMicros();
        TimeBounds offsets = state.getValidEstimate(clock.getWallTimeMicros() - monotonicMicros)
                .bounds();
        if (offsets.isKnown()) {
            return offsets.addMicros(monotonicMicros);
        }
        requestRound();
        return TimeBounds.UNKNOWN;
    }

    @Override
    public TimeBounds getTimeAfter(long peerTimeMillis) {
        State checkedState = state;
        TimeBounds now = getTime();
        long toleranceMillis = TOLERANCE.toMillis();
        if (peerTimeMillis == NO_PEER_TIME || peerTimeMillis <= now.getLatestMillis() + toleranceMillis) {
            return now;
        }
        long offsetMicros = Math.min(peerTimeMillis, TimeBounds.MAX_MICROS / 1000) * 1000 - getMonotonicMicros();
        peerOffsetMicros.accumulateAndGet(offsetMicros, Math::max);
        // A round that started after such a time arrived has refuted it, so a peer that is wrong delays requests only
        // once.
        if (offsetMicros - 1000 * toleranceMillis <= checkedState.peerOffsetMicros) {
            return now;
        }
        requestRound();
        return TimeBounds.UNKNOWN;
    }

    @Override
    public long getAdvertisedTimeMillis() {
        TimeBounds now = getTime();
        return now.isKnown() ? now.getLatestMillis() : clock.getWallTimeMicros() / 1000;
    }

    private TimeBounds getWallClockError() {
        TimeBounds offsets = state.estimate.bounds();
        return offsets.isKnown() ? offsets.addMicros(getMonotonicMicros() - clock.getWallTimeMicros()) : offsets;
    }

    private void logLargeStep(TimeBounds previous, TimeBounds current) {
        long stepMillis = current.getEarliestMillis() - previous.getEarliestMillis();
        if (previous.isExact() && current.isExact() && Math.abs(stepMillis) > TOLERANCE.toMillis()) {
            environment
                    .log()
                    .warn("cluster time stepped by %+d ms to follow the racks' wall clocks".formatted(stepMillis));
        }
    }

    private void requestRound() {
        if (roundPending.compareAndSet(false, true)) {
            environment.loop().execute(this::startRound);
        }
    }

    private void startRound() {
        roundTimer.cancel();
        new Update(getTime().isExact() ? 1 : FULL_ROUND_NODES_PER_RACK, peerOffsetMicros.getAndSet(NO_PEER_OFFSET))
                .start();
    }

    /** Chooses random peers so that each rack has up to {@code nodesPerRack} nodes in the round, counting {@code local}. */
    private List<Member> choosePeers(Member local, int nodesPerRack) {
        List<Member> peers = new ArrayList<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            List<Member> candidates = new ArrayList<>(candidatesByRack.computeIfAbsent(rack, this::listCandidates));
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
        long monotonicMicros = getMonotonicMicros();
        long wallTimeMicros = clock.getWallTimeMicros();
        OptionalLong offsetMicros =
                state.getValidEstimate(wallTimeMicros - monotonicMicros).offsetMicros();
        return new ClockReading(
                wallTimeMicros,
                offsetMicros.isPresent() ? OptionalLong.of(monotonicMicros + offsetMicros.getAsLong()) : offsetMicros,
                offsetMicros.isPresent() ? List.of() : rememberedTime.getTimesMicros(),
                localProcess.isActive(FeatureLevel.LEVEL_3)
                        ? OptionalLong.of(clock.getBootTimeMicros())
                        : OptionalLong.empty());
    }

    private long getMonotonicMicros() {
        return clock.getTimeNanos() / 1000;
    }

    /** Runs one round and publishes its result. */
    private final class Update {
        private final int nodesPerRack;
        private final Member local = Objects.requireNonNull(cluster.getMember(localProcess.getNodeId()));
        private final ClockSample localSample =
                new ClockSample(local.id(), local.rack(), getMonotonicMicros(), readClocks(), getMonotonicMicros());
        private final long wallOffsetMicros = localSample.getWallOffset().latestMicros();
        private final long checkedPeerOffsetMicros;

        Update(int nodesPerRack, long checkedPeerOffsetMicros) {
            this.nodesPerRack = nodesPerRack;
            this.checkedPeerOffsetMicros = checkedPeerOffsetMicros;
        }

        void start() {
            new ClockPoll(
                            samples -> computeEstimate(addLocalSample(samples))
                                    .bounds()
                                    .isExact(),
                            samples -> applySamples(addLocalSample(samples)))
                    .start(environment, rpc, choosePeers(local, nodesPerRack));
        }

        private List<ClockSample> addLocalSample(List<ClockSample> peerSamples) {
            return Stream.concat(Stream.of(localSample), peerSamples.stream()).toList();
        }

        private void applySamples(List<ClockSample> samples) {
            TimeEstimate estimate = computeEstimate(samples);
            if (estimate.bounds().isKnown()) {
                long stepMicros =
                        estimate.bounds().extendTo(state.estimate.bounds()).getWidthMicros();
                if (stepMicros > MAX_ROUTINE_STEP_MICROS && nodesPerRack < FULL_ROUND_NODES_PER_RACK) {
                    new Update(FULL_ROUND_NODES_PER_RACK, checkedPeerOffsetMicros).start();
                    return;
                }
                logLargeStep(state.estimate.bounds(), estimate.bounds());
                state = new State(estimate, wallOffsetMicros, checkedPeerOffsetMicros);
            }
            if (localProcess.isActive(FeatureLevel.LEVEL_3)) {
                saveOffsets(samples, estimate);
            }
            Duration delay = getTime().isExact() ? ROUND_INTERVAL : UNKNOWN_TIME_RETRY_DELAY;
            roundTimer = environment.loop().schedule(delay, ClusterTimeService.this::requestRound);
            roundPending.set(false);
        }

        private void saveOffsets(List<ClockSample> samples, TimeEstimate estimate) {
            bootClockCheck.updateReferences(samples, local.rack());
            // The time is unknown if the machine was suspended during the round.
            TimeBounds now = getTime();
            if (estimate.bounds().isExact() && now.isExact()) {
                rememberedTime.update(now.earliestMicros());
            }
        }

        private TimeEstimate computeEstimate(List<ClockSample> samples) {
            TimeEstimate estimate = state.estimate.applySamples(samples, wallOffsetMicros);
            if (!estimate.bounds().isExact()) {
                estimate = new TimeEstimate(
                        state.getValidEstimate(wallOffsetMicros).offsetMicros(), estimate.bounds());
            }
            return estimate;
        }
    }
}
