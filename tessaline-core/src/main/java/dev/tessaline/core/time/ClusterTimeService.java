package dev.tessaline.core.time;

import static dev.tessaline.core.time.TimeEstimate.MAX_ROUTINE_STEP_MICROS;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.MetadataStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's cluster time: the monotonic clock plus an offset that follows the racks' wall clocks by the rule of {@link
 * TimeEstimate}. Any thread may call {@link #getTime}; the rest is confined to the control loop.
 *
 * <p>A routine round reads one node per rack, so traffic does not grow with the cluster. The first estimate and every large
 * step need a full round of several nodes per rack, and the replies of most of those that are UP, so that single wrong clocks in
 * different racks cannot combine.
 */
public final class ClusterTimeService extends PolledClock {

    private static final int FULL_ROUND_NODES_PER_RACK = 5;
    private final Environment environment;
    private final Clock clock;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView cluster;
    private final RememberedTime rememberedTime;
    private final BootClockCheck bootClockCheck;

    private final Map<Integer, List<Member>> candidatesByRack = new HashMap<>();

    public ClusterTimeService(
            Environment environment,
            Rpc rpc,
            LocalProcess localProcess,
            ClusterView cluster,
            MetadataStore metadata,
            LocalHealth health) {
        super(environment);
        this.environment = environment;
        this.clock = environment.clock();
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.cluster = cluster;
        this.rememberedTime = new RememberedTime(metadata, clock);
        this.bootClockCheck = new BootClockCheck(environment, rpc, cluster, metadata);
        new ClockMonitor(this::getWallClockError).register(environment.metrics(), health);
        rpc.register(ClockReading.READ_CLOCKS, (_, _, reply) -> reply.accept(readClocks()));
        rpc.register(FollowerClock.GET_TIME, (_, _, reply) -> reply.accept(getTime()));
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
    public long getAdvertisedTimeMillis() {
        TimeBounds now = getTime();
        return now.isKnown() ? now.getLatestMillis() : clock.getWallTimeMicros() / 1000;
    }

    private TimeBounds getWallClockError() {
        TimeBounds offsets = getLastEstimate().bounds();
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

    @Override
    void runRound(@Nullable TimeBounds checkedPeerOffsets) {
        new Update(getTime().isExact() ? 1 : FULL_ROUND_NODES_PER_RACK, checkedPeerOffsets).start();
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
                getValidEstimate(wallTimeMicros - monotonicMicros).offsetMicros();
        return new ClockReading(
                wallTimeMicros,
                offsetMicros.isPresent() ? OptionalLong.of(monotonicMicros + offsetMicros.getAsLong()) : offsetMicros,
                offsetMicros.isPresent() ? List.of() : rememberedTime.getTimesMicros(),
                clock.getBootTimeMicros());
    }

    /** Runs one round and publishes its result. */
    private final class Update {
        private final int nodesPerRack;
        private final Member local = Objects.requireNonNull(cluster.getMember(localProcess.getNodeId()));
        private final ClockSample localSample =
                new ClockSample(local.id(), local.rack(), getMonotonicMicros(), readClocks(), getMonotonicMicros());
        private final long wallOffsetMicros = localSample.getWallOffset().latestMicros();
        private final @Nullable TimeBounds checkedPeerOffsets;
        private final List<Member> peers;

        Update(int nodesPerRack, @Nullable TimeBounds checkedPeerOffsets) {
            this.nodesPerRack = nodesPerRack;
            this.checkedPeerOffsets = checkedPeerOffsets;
            this.peers = choosePeers(local, nodesPerRack);
        }

        void start() {
            new ClockPoll(
                            samples -> isSufficient(addLocalSample(samples)),
                            samples -> applySamples(addLocalSample(samples)))
                    .start(environment, rpc, peers);
        }

        /** A first estimate does without most nodes of a rack only after the last attempt. */
        private boolean isSufficient(List<ClockSample> samples) {
            TimeEstimate estimate = getLastEstimate().offsetMicros().isPresent()
                    ? computeEstimate(samples)
                    : computeMajorityEstimate(samples);
            return estimate.bounds().isExact();
        }

        private List<ClockSample> addLocalSample(List<ClockSample> peerSamples) {
            return Stream.concat(Stream.of(localSample), peerSamples.stream()).toList();
        }

        private void applySamples(List<ClockSample> samples) {
            TimeEstimate estimate = computeEstimate(samples);
            if (estimate.bounds().isKnown()) {
                long stepMicros =
                        estimate.bounds().extendTo(getLastEstimate().bounds()).getWidthMicros();
                if (stepMicros > MAX_ROUTINE_STEP_MICROS && nodesPerRack < FULL_ROUND_NODES_PER_RACK) {
                    new Update(FULL_ROUND_NODES_PER_RACK, checkedPeerOffsets).start();
                    return;
                }
                logLargeStep(getLastEstimate().bounds(), estimate.bounds());
            }
            publishEstimate(estimate, localSample.requestMicros(), wallOffsetMicros, checkedPeerOffsets);
            saveOffsets(samples, estimate);
            finishRound();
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
            TimeEstimate estimate = getLastEstimate().applySamples(samples, List.of());
            if (getLastEstimate().isLargeStep(estimate, samples)) {
                estimate = computeMajorityEstimate(samples);
            }
            if (!estimate.bounds().isExact()) {
                estimate = new TimeEstimate(
                        getValidEstimate(wallOffsetMicros).offsetMicros(),
                        estimate.bounds(),
                        estimate.remainingRefinementCount());
            }
            return estimate;
        }

        /** Counts a rack only if most of its sampled nodes that are UP have answered. */
        private TimeEstimate computeMajorityEstimate(List<ClockSample> samples) {
            List<Member> silentPeers = peers.stream()
                    .filter(peer -> cluster.isUp(peer.id())
                            && samples.stream()
                                    .noneMatch(sample -> sample.node().equals(peer.id())))
                    .toList();
            return getLastEstimate().applySamples(samples, silentPeers);
        }
    }
}
