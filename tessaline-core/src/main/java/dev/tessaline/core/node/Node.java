package dev.tessaline.core.node;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.healing.HealingService;
import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.node.admin.HealthMonitor;
import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.LoopContext;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.context.NodeSettings;
import dev.tessaline.core.node.identity.PeerProgressTable;
import dev.tessaline.core.node.lifecycle.FeatureLevelTracker;
import dev.tessaline.core.node.lifecycle.NodeLifecycle;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.proxy.ProxyService;
import dev.tessaline.core.readiness.Readiness;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.time.ClusterClock;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One peer of the ring, without I/O: the server and the simulator both run this class. Construct it before any message
 * can arrive, then call {@link #start} on the control loop.
 */
public final class Node {
    private final NodeServices services;
    private final PeerProgressTable peerProgress;
    private final NodeLifecycle lifecycle;
    private final NodeAdmin admin;
    private final HealthMonitor healthMonitor;

    public Node(
            NodeSettings settings,
            LocalProcess localProcess,
            LoopContext control,
            List<LoopContext> dataLoops,
            MetadataStore metadata,
            DiskInspection disk,
            NodeListener listener) {
        Rpc rpc = new Rpc(control.environment(), control.transport(), control.dispatcher());
        ControlContext context = new ControlContext(settings, localProcess, control.environment(), rpc, metadata);
        FeatureLevelTracker.loadLevel(context);
        services = new NodeServices(context, control, dataLoops, disk);
        peerProgress = new PeerProgressTable(metadata);
        control.dispatcher().setSenderListener(peerProgress::recordSender);
        for (LoopContext dataLoop : dataLoops) {
            dataLoop.dispatcher().setSenderListener(peerProgress::recordSender);
        }
        lifecycle = new NodeLifecycle(
                context,
                services,
                new FeatureLevelTracker(context, services, control, dataLoops),
                peerProgress,
                disk,
                listener,
                callback -> getAdmin().getStatus(callback));
        admin = new NodeAdmin(context, lifecycle, services);
        healthMonitor = new HealthMonitor(context, services, admin, control.store());
        services.getProxies()
                .setSource(new ProxyService.Source(
                        () -> lifecycle.isStarted() ? lifecycle.getCluster() : null,
                        () -> lifecycle.getClusterName().text(),
                        settings.protocol().replication().maxEventTimeLead(),
                        healthMonitor::getClusterKeyCount));
    }

    public void start() {
        lifecycle.start();
    }

    /** Tells the peers that this process is about to stop. Confined to the control loop. */
    public void announceStop() {
        if (lifecycle.isStarted()) {
            peerProgress.persistChanges(services.getMembership());
            services.announceStop();
        }
    }

    /** Returns whether this node runs forwarded requests, for which a stop should wait. Any thread may call this method. */
    public boolean hasForwardedBatches() {
        return lifecycle.isStarted() && services.hasForwardedBatches();
    }

    /** Returns whether the process has started as a member, and so can coordinate. Any thread may call this method. */
    public boolean isMember() {
        return lifecycle.isStarted();
    }

    /** Returns the coordinator that is confined to data loop {@code loopIndex}. */
    public Coordinator getCoordinator(int loopIndex) {
        return services.getCoordinator(loopIndex);
    }

    public RequestHealth getRequestHealth() {
        return services.getRequestHealth();
    }

    public PeerTable getPeers() {
        return services.getPeers();
    }

    public LocalHealth getHealth() {
        return services.getHealth();
    }

    public HealthMonitor getHealthMonitor() {
        return healthMonitor;
    }

    public HealingService getHealing() {
        return services.getHealing();
    }

    public ProxyService getProxyService() {
        return services.getProxies();
    }

    public NodeAdmin getAdmin() {
        return admin;
    }

    public ClusterClock getClusterClock() {
        return services.getClusterTime();
    }

    public BackupService getBackupService() {
        return services.getBackup();
    }

    public Readiness getReadiness() {
        return services.getReadiness();
    }

    /** Starts to report which hash slots this node can serve, and returns all members' reports. Call it once, on the control loop of a member. */
    public SlotReports startSlotReports(Supplier<RequestHealth.Total> commandTotal) {
        services.getSlotReporter().start(commandTotal);
        return services.getSlotReporter();
    }

    /** Passes to {@code onResult} whether other nodes serve requests. Call it on the control loop, once this node is a member. */
    public void checkPeerLoad(Consumer<Boolean> onResult) {
        services.getSlotReporter().checkPeerLoad(onResult);
    }

    public ClusterView getClusterView() {
        return services.getMembership();
    }

    public PublishedRanges getPublishedRanges() {
        return services.getPublishedRanges();
    }
}
