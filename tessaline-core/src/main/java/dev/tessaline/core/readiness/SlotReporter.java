package dev.tessaline.core.readiness;

import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.messaging.Padded;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Publishes this node's {@link SlotReport}, from which every node derives the slot map. Confined to the control loop.
 *
 * <p>A process accepts no load until it has started, or as a joiner until it votes on a range. From then on it compares itself
 * with the other replicas of its ranges once per second, and a {@link ShareController} follows the result. An idle node with
 * its full share sends nothing.
 */
public final class SlotReporter implements SlotReports {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(500);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(900);
    private static final Duration START_CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int LOAD_CHECK_PEER_COUNT = 4;
    /** A node that is cut off finishes no round until the first one times out. */
    private static final int POLLS_AFTER_LOAD = 5;
    /** The backlog after a stall shrinks at least this fast. */
    private static final double RECOVERY_DELAY_RATIO = 0.8;

    private final Environment environment;
    private final MemberPoll<Empty, LoadSample> loadPoll;
    private final MemberPoll<Padded<Empty>, Padded<LoadSample>> paddedLoadPoll;
    private final LocalProcess localProcess;
    private final MembershipService membership;
    private final PublishedRanges localRanges;
    private final Readiness readiness;
    private final LoadSampler sampler;
    private final PeerSelector peerSelector;
    private final PeerTable peerTable;
    private ShareController controller = new ShareController(false);
    private LoadSample sample = LoadSample.NONE;
    private TokenMap tokenMap = TokenMap.EMPTY;
    private RangeSet targetRanges = RangeSet.EMPTY;
    private RangeSet missingRanges = RangeSet.EMPTY;
    private Set<NodeId> downBeforeDisconnection = Set.of();
    private boolean rangesChanged;
    private boolean acceptsLoad;
    private boolean disconnected;
    private boolean recovering;
    private long sampleTimeNanos;
    private int remainingPollCount;

    public SlotReporter(
            Environment environment,
            Rpc rpc,
            LocalProcess localProcess,
            MembershipService membership,
            PublishedRanges localRanges,
            PeerTable peerTable,
            Readiness readiness,
            LoadSampler sampler) {
        this.environment = environment;
        this.loadPoll = new MemberPoll<>(environment, rpc, ReadinessMessages.GET_LOAD, POLL_TIMEOUT);
        this.paddedLoadPoll = new MemberPoll<>(environment, rpc, ReadinessMessages.GET_PADDED_LOAD, POLL_TIMEOUT);
        this.localProcess = localProcess;
        this.membership = membership;
        this.localRanges = localRanges;
        this.peerTable = peerTable;
        this.readiness = readiness;
        this.sampler = sampler;
        this.peerSelector = new PeerSelector(localProcess, membership, localRanges, environment.random());
        rpc.register(
                ReadinessMessages.GET_LOAD, (_, _, reply) -> reply.accept(sample.withShare(controller.getShare())));
        rpc.register(
                ReadinessMessages.GET_PADDED_LOAD,
                (_, _, reply) -> reply.accept(new Padded<>(sample.withShare(controller.getShare()))));
    }

    /** Call it once the process has started as a member. {@code commandTotal} covers the commands of clients. */
    public void start(Supplier<RequestHealth.Total> commandTotal) {
        sampler.setCommandTotal(commandTotal);
        Member local = getLocalMember();
        // The founders of a cluster are equally cold, so none of them could relieve another.
        acceptsLoad = local.generation() == 1 && local.state() == NodeState.NORMAL;
        controller = new ShareController(acceptsLoad);
        readiness.setFinalStartCondition(
                () -> controller.hasFinishedStart(), "taking its share of the clients step by step");
        readiness.addServingCondition(() -> !controller.isFailing(), "its peers answer too slowly or not at all");
        environment
                .metrics()
                .registerGauge(
                        "slot_share",
                        "Fraction of its usual hash slots that this node accepts.",
                        () -> (double) controller.getShare() / SlotReport.FULL_SHARE);
        localRanges.addListener(() -> rangesChanged = true);
        membership.addListener(() -> {
            if (!tokenMap.equals(membership.getTokenMap())) {
                publishReport();
            }
        });
        if (!acceptsLoad) {
            publishReport();
        }
        sampleTimeNanos = environment.clock().getTimeNanos();
        scheduleSample();
    }

    /** Passes to {@code onResult} whether any of a few peers had requests in its last sample. */
    public void checkPeerLoad(Consumer<Boolean> onResult) {
        loadPoll.collectReplies(
                peerSelector.drawPeers(LOAD_CHECK_PEER_COUNT),
                Empty.INSTANCE,
                samples -> onResult.accept(samples.values().stream().anyMatch(peer -> peer.eventCount() > 0)));
    }

    @Override
    public boolean isReportedDown(NodeId id) {
        // The nodes of a rack that is cut off agree that all others are DOWN, though those may serve.
        return membership.isReportedDown(id)
                && !(controller.isDisconnected() && peerSelector.mayServe(id) && !downBeforeDisconnection.contains(id));
    }

    @Override
    public boolean hasAnnouncedStop(NodeId id) {
        return membership.hasAnnouncedStop(id);
    }

    @Override
    public int getMissedPollCount(NodeId id) {
        return peerTable.getMissedPollCount(id);
    }

    private void scheduleSample() {
        Duration interval = !acceptsLoad
                ? START_CHECK_INTERVAL
                : controller.isAwaitingConfirmation() ? CONFIRMATION_INTERVAL : SAMPLE_INTERVAL;
        long remainingNanos =
                sampleTimeNanos + interval.toNanos() - environment.clock().getTimeNanos();
        environment.loop().schedule(Duration.ofNanos(Math.max(0, remainingNanos)), this::takeSample);
    }

    private void takeSample() {
        acceptsLoad = acceptsLoad || readiness.hasStarted() || isVotingJoiner();
        long previousDelayMicros = sample.delayMicros();
        sampleTimeNanos = environment.clock().getTimeNanos();
        sample = sampler.takeSample(controller.getShare());
        recovering = sample.delayMicros() < RECOVERY_DELAY_RATIO * previousDelayMicros;
        publishReport();
        boolean active = sample.eventCount() > 0 || sample.share() < SlotReport.FULL_SHARE || !peerSelector.hasUpPeer();
        remainingPollCount = active ? POLLS_AFTER_LOAD : Math.max(0, remainingPollCount - 1);
        Set<Member> peers = remainingPollCount > 0 && acceptsLoad ? peerSelector.selectPeers(disconnected) : Set.of();
        if (peers.isEmpty()) {
            peerTable.recordLoadPoll(Set.of());
            scheduleSample();
        } else if (sample.hasFailedRounds() || disconnected) {
            paddedLoadPoll.collectResponses(
                    peers,
                    new Padded<>(Empty.INSTANCE),
                    responses -> applyResponses(
                            peers,
                            responses.stream()
                                    .map(response -> new MemberPoll.Response<>(
                                            response.member(),
                                            response.stamp(),
                                            response.reply().body(),
                                            response.requestNanos(),
                                            response.replyNanos()))
                                    .toList()));
        } else {
            loadPoll.collectResponses(peers, Empty.INSTANCE, responses -> applyResponses(peers, responses));
        }
    }

    private boolean isVotingJoiner() {
        return getLocalMember().state() == NodeState.JOINING && !missingRanges.equals(targetRanges);
    }

    private void applyResponses(Set<Member> peers, List<MemberPoll.Response<LoadSample>> responses) {
        RelativeLatency relativeLatency = RelativeLatency.compare(
                sample,
                responses.isEmpty()
                        ? 0
                        : TimeUnit.MICROSECONDS.convert(responses.getFirst().getRoundTrip()),
                responses.stream().map(MemberPoll.Response::reply).toList());
        Set<Member> silentPeers = new LinkedHashSet<>(peers);
        responses.forEach(response -> silentPeers.remove(response.member()));
        peerTable.recordLoadPoll(silentPeers);
        int previousShare = controller.getShare();
        if (relativeLatency == RelativeLatency.DISCONNECTED && !disconnected) {
            // An idle node notices a cut only from the verdicts, which then say nothing about the time before it.
            downBeforeDisconnection = peerSelector.hasUnaccusedPeer()
                    ? membership.getMembers().stream()
                            .map(Member::id)
                            .filter(membership::isReportedDown)
                            .collect(Collectors.toSet())
                    : Set.of();
        }
        disconnected = relativeLatency == RelativeLatency.DISCONNECTED;
        controller.addSample(
                relativeLatency == RelativeLatency.FAR_SLOWER && recovering ? RelativeLatency.SLOWER : relativeLatency);
        if (controller.getShare() != previousShare) {
            environment
                    .log()
                    .info("accepting %d/%d of its hash slots; compared with its peers: %s, at %d us per request"
                            .formatted(
                                    controller.getShare(),
                                    SlotReport.FULL_SHARE,
                                    relativeLatency,
                                    sample.delayMicros()));
            publishReport();
        }
        scheduleSample();
    }

    private void publishReport() {
        if (rangesChanged || !tokenMap.equals(membership.getTokenMap())) {
            rangesChanged = false;
            tokenMap = membership.getTokenMap();
            targetRanges = tokenMap.getTargetRanges(localProcess.getNodeId());
            missingRanges = targetRanges.subtract(localRanges.getSnapshot().findRanges(ReplicaState::voting));
        }
        // The progress of a catch-up changes no slot, and is not worth its gossip.
        boolean catchingUp = !acceptsLoad && getLocalMember().state() != NodeState.JOINING;
        membership.publishSlotReport(SlotReport.of(controller.getShare(), catchingUp ? RangeSet.EMPTY : missingRanges));
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(membership.getMember(localProcess.getNodeId()));
    }
}
