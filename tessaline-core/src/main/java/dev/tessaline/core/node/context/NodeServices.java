package dev.tessaline.core.node.context;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.QuorumRecordReader;
import dev.tessaline.core.healing.HealingContext;
import dev.tessaline.core.healing.HealingService;
import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.PeerStatusExchange;
import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.health.ReplicaProbe;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.identity.RecordOrigin;
import dev.tessaline.core.ownership.OwnershipService;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ownership.state.RollbackEvidence;
import dev.tessaline.core.proxy.ProxyService;
import dev.tessaline.core.readiness.LoadSampler;
import dev.tessaline.core.readiness.Readiness;
import dev.tessaline.core.readiness.SlotReporter;
import dev.tessaline.core.repair.RepairService;
import dev.tessaline.core.repair.purge.CoordinatorKeyReader;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.replica.Replica;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.time.ClusterTimeService;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.update.KeyUpdateCodec;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Constructs and connects the protocol components of a node. They stay passive until {@link #start}. */
public final class NodeServices {
    private final PublishedRanges publishedRanges = new PublishedRanges();
    private final RequestHealth requestHealth = new RequestHealth();
    private final Supplier<List<NodeAddress>> seedSource;
    private final DiskInspection disk;
    private final RecordOrigin recordOrigin;
    private final LocalHealth health;
    private final MembershipService membership;
    private final ClusterTimeService clusterTime;
    private final RepairService repair;
    private final OwnershipService ownership;
    private final PeerTable peers;
    private final PeerStatusExchange peerStatus;
    private final ReplicaProbe replicaProbe;
    private final Readiness readiness;
    private final SlotReporter slotReporter;
    private final List<Coordinator> coordinators;
    private final CoordinatorKeyReader keyReader;
    private final BackupService backup;
    private final ProxyService proxies;
    private final HealingService healing;

    public NodeServices(ControlContext context, LoopContext control, List<LoopContext> dataLoops, DiskInspection disk) {
        ProtocolSettings settings = context.settings().protocol();
        Environment environment = control.environment();
        DataPlaneBarrier barrier = new LoopBarrier(environment.loop(), dataLoops);
        seedSource = context.settings()::seeds;
        this.disk = disk;
        health = new LocalHealth(context.settings().name());
        health.addMeasure(
                Measure.SUPPORTED_FEATURE_LEVEL,
                () -> context.localProcess().getSupportedLevel().getNumber());
        membership = new MembershipService(
                settings.membership(), environment, control.transport(), control.dispatcher(), context.metadata());
        membership.storeAnnouncedStops(() -> context.localProcess().isActive(FeatureLevel.LEVEL_6));
        peers = new PeerTable(environment.clock(), membership, membership::isIsolated);
        clusterTime = new ClusterTimeService(
                environment, context.rpc(), context.localProcess(), membership, context.metadata(), health);
        repair = new RepairService(
                settings.repair(),
                environment,
                context.localProcess(),
                context.rpc(),
                membership,
                clusterTime,
                publishedRanges,
                new RepairService.Storage(control.store(), context.metadata(), barrier, disk),
                requestHealth);
        repair.getMinimumRate().setStoredBytesSource(() -> health.getMeasureOrZero(Measure.STORED_BYTES));
        recordOrigin =
                new RecordOrigin(environment.loop(), context.localProcess(), disk, repair::findRangesWithUnknownBounds);
        ownership = new OwnershipService(
                settings.ownership(),
                environment,
                context.rpc(),
                context.localProcess(),
                membership,
                membership,
                context.metadata(),
                barrier,
                repair.getRangeTransfer(),
                publishedRanges);
        peerStatus = new PeerStatusExchange(
                environment,
                context.rpc(),
                context.localProcess(),
                membership,
                peers,
                () -> !publishedRanges.getVotingRanges().isEmpty());
        LoopContext probedLoop = dataLoops.getFirst();
        replicaProbe = new ReplicaProbe(
                environment.loop(),
                context.rpc(),
                membership,
                settings.replication().requestTimeout(),
                completion -> barrier.runAfterPendingWrites(() -> probedLoop
                        .environment()
                        .loop()
                        .execute(() -> probedLoop
                                .store()
                                .advanceChangeCursor(
                                        failure -> environment.loop().execute(() -> completion.onComplete(failure))))));
        readiness = new Readiness(
                environment, context.rpc(), context.localProcess(), membership, publishedRanges, peers, peerStatus);
        readiness.addStartCondition(context.metadata()::isDiskWritable, "the disk refuses writes; free disk space");
        readiness.addStartCondition(ownership::isCaughtUp, "catching up or joining; see /status");
        readiness.addStartCondition(
                () -> !clusterTime.getTime().equals(TimeBounds.UNKNOWN), "waiting for the time of a second rack");
        LoadSampler loadSampler = new LoadSampler(
                environment.clock(),
                requestHealth,
                dataLoops.stream().map(loop -> loop.environment().loop()).toList());
        slotReporter = new SlotReporter(
                environment,
                context.rpc(),
                context.localProcess(),
                membership,
                publishedRanges,
                peers,
                readiness,
                loadSampler);
        coordinators =
                dataLoops.stream().map(loop -> createCoordinator(context, loop)).toList();
        Coordinator.acceptForwardedBatches(coordinators);
        keyReader = new CoordinatorKeyReader(
                environment.loop(),
                dataLoops.getFirst().environment(),
                coordinators.getFirst(),
                settings.replication().requestTimeout());
        List<KeyReplacer> replacers = IntStream.range(0, dataLoops.size())
                .mapToObj(index -> new KeyReplacer(
                        dataLoops.get(index).environment(),
                        coordinators.get(index),
                        settings.replication().requestTimeout()))
                .toList();
        List<QuorumRecordReader> quorumReaders = IntStream.range(0, dataLoops.size())
                .mapToObj(index -> new QuorumRecordReader(
                        environment.loop(),
                        dataLoops.get(index).environment(),
                        coordinators.get(index),
                        settings.replication().requestTimeout()))
                .toList();
        backup = new BackupService(
                repair, context.localProcess(), barrier, context.metadata(), replacers, quorumReaders);
        healing = new HealingService(
                new HealingContext(
                        settings.healing(),
                        environment,
                        context.rpc(),
                        context.localProcess(),
                        membership,
                        peers,
                        context.metadata()),
                publishedRanges,
                ownership::findOpeningRanges,
                health);
        proxies = new ProxyService(environment, context.rpc(), context.localProcess(), membership);
        health.addOptionalMeasure(
                Measure.PROXY_COUNT,
                () -> proxies.getProxyCount() == 0 ? OptionalLong.empty() : OptionalLong.of(proxies.getProxyCount()));
        health.addCheck(ownership::findUnconfirmedDisk);
        health.addCheck(backup.getRestore()::findProblem);
    }

    private Coordinator createCoordinator(ControlContext context, LoopContext loop) {
        var replication = new ReplicationContext(
                context.settings().protocol().replication(),
                context.localProcess(),
                membership,
                clusterTime,
                publishedRanges,
                repair.getPurgeFence(),
                repair.getLoadFence(),
                repair.getReservationFence(),
                requestHealth);
        var replica = new Replica(replication, loop.environment(), loop.dispatcher(), loop.store());
        return new Coordinator(
                replication, loop.environment(), loop.transport(), loop.dispatcher(), replica, KeyUpdateCodec.INSTANCE);
    }

    /** Starts the components, and runs {@code onDurable} once the consequences of {@code mode} are on disk. */
    public void start(
            Member local, StartMode mode, boolean relocated, RollbackEvidence rollbackEvidence, Runnable onDurable) {
        membership.start(local, seedSource);
        clusterTime.start();
        repair.start(keyReader);
        ownership.start(
                local,
                mode,
                relocated,
                disk.salvagedRanges(),
                disk.lostRanges(),
                clusterTime.getBootClockCheck(),
                rollbackEvidence,
                () -> repair.persistBounds(onDurable));
        peerStatus.start();
        readiness.start(local);
        healing.start();
        backup.start();
        recordOrigin.startLabelling();
    }

    public RecordOrigin getRecordOrigin() {
        return recordOrigin;
    }

    public RepairService getRepair() {
        return repair;
    }

    public RequestHealth getRequestHealth() {
        return requestHealth;
    }

    public LocalHealth getHealth() {
        return health;
    }

    public MembershipService getMembership() {
        return membership;
    }

    public ClusterTimeService getClusterTime() {
        return clusterTime;
    }

    public ProxyService getProxies() {
        return proxies;
    }

    public BackupService getBackup() {
        return backup;
    }

    public HealingService getHealing() {
        return healing;
    }

    public OwnershipService getOwnership() {
        return ownership;
    }

    public PeerTable getPeers() {
        return peers;
    }

    public PeerStatusExchange getPeerStatus() {
        return peerStatus;
    }

    public ReplicaProbe getReplicaProbe() {
        return replicaProbe;
    }

    public Readiness getReadiness() {
        return readiness;
    }

    public SlotReporter getSlotReporter() {
        return slotReporter;
    }

    public PublishedRanges getPublishedRanges() {
        return publishedRanges;
    }

    public void announceStop() {
        membership.announceStop();
        coordinators.forEach(Coordinator::stopAcceptingForwardedBatches);
    }

    public boolean hasForwardedBatches() {
        return coordinators.stream().anyMatch(Coordinator::hasForwardedBatches);
    }

    public Coordinator getCoordinator(int loopIndex) {
        return coordinators.get(loopIndex);
    }
}
