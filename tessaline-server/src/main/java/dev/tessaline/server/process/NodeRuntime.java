package dev.tessaline.server.process;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.node.Node;
import dev.tessaline.core.node.admin.HealthMonitor;
import dev.tessaline.core.node.context.LoopContext;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.node.context.NodeSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.admin.AdminService;
import dev.tessaline.server.admin.HttpRoutes;
import dev.tessaline.server.admin.HttpServer;
import dev.tessaline.server.backup.task.BackupEndpoint;
import dev.tessaline.server.backup.task.TaskSettings;
import dev.tessaline.server.config.CertificateExpiry;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.config.Reloadable;
import dev.tessaline.server.config.TlsOptions;
import dev.tessaline.server.monitoring.HealthMetrics;
import dev.tessaline.server.monitoring.PauseMeter;
import dev.tessaline.server.monitoring.PrometheusMetrics;
import dev.tessaline.server.monitoring.RecentActivity;
import dev.tessaline.server.resp.NodeStatistics;
import dev.tessaline.server.resp.RespServer;
import dev.tessaline.server.resp.slots.AdvertisedPorts;
import dev.tessaline.server.resp.slots.SlotHints;
import dev.tessaline.server.storage.StorageEngine;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.NettyEventLoop;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerNetworkSettings;
import dev.tessaline.server.transport.PeerNetworkSettings.Tls;
import dev.tessaline.server.transport.TurnPacer;
import io.netty.handler.ssl.SslContext;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The threads, files and sockets of one run of a node, connected to the protocol core. Confined to the main thread. */
final class NodeRuntime {
    private static final Duration CLIENT_DRAIN_TIMEOUT = Duration.ofSeconds(5);
    /** Outlasts the poll, and so passes only if the control loop has stopped. */
    private static final Duration PEER_LOAD_TIMEOUT = Duration.ofSeconds(3);
    /** How long a node still answers its peers after announcing its stop, so that their requests finish. */
    private static final Duration PEER_DRAIN_DELAY = Duration.ofMillis(300);

    /** Twice this must fit in MIN_DIRECT_MIB of bin/lib/node-jvm.sh, with the buffers of small frames. */
    private static final long MIN_LARGE_FRAME_LIMIT_BYTES = 96L << 20;

    private final NodeOptions options;
    private final EventLog log;
    private final Consumer<StopCause> stopListener;
    private final ResourceScope resources;
    private final PrometheusMetrics metrics = new PrometheusMetrics();
    private final SecureRandom seedSource = new SecureRandom();
    private final Clock clock = new SystemClock();
    private final RecentActivity activity = new RecentActivity(metrics, clock);
    private final long heapBytes;
    private final StorageEngine storage;
    private final EventLoops loops;
    private final LocalProcess localProcess;
    private final PeerNetwork network;
    private final Node node;
    private final RespServer respServer;
    private final HttpRoutes httpRoutes;
    private final WarmUp warmUp;

    /** Opens the data directory and builds the node. Everything that must be closed is added to {@code resources}. */
    NodeRuntime(
            NodeOptions options,
            Function<Path, DiskProof> proofOpener,
            EventLog log,
            ResourceScope resources,
            Consumer<StopCause> stopListener,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.options = options;
        this.log = log;
        this.heapBytes =
                Math.min(options.getHeapMemoryBytes(), Runtime.getRuntime().maxMemory());
        this.resources = resources;
        this.stopListener = stopListener;
        TlsOptions tls = options.getTlsOptions();
        Reloadable<@Nullable SslContext> clientTls = tls.getClientPortContext();
        Reloadable<@Nullable Tls> peerTls = tls.getPeerContexts();
        List<Reloadable<?>> credentials = List.of(options.getCredentials(), clientTls, peerTls);
        resources.add(new CredentialReloader(credentials, log, metrics));
        PeerNetworkSettings networkSettings = createNetworkSettings(peerTls);
        storage = resources.add(StorageEngine.open(
                options.getDataDirectory(),
                new StorageSettings(options.getStorageMemoryBytes()),
                proofOpener,
                metrics,
                corruption -> stopListener.accept(new StopCause.Corruption(String.valueOf(corruption.getMessage()))),
                fatalErrorHandler::accept));
        if (options.getMaxWarmUpDuration().isPositive()) {
            storage.populateMemory();
        }
        warmUp = resources.add(new WarmUp(
                new NodeWarmUpTarget(options.getDataDirectory().resolve("warm-up"), File::getUsableSpace),
                options.getMaxWarmUpDuration(),
                log));
        loops = new EventLoops(
                options.getDataLoopCount(),
                TurnPacer.chooseIndependentTurn(options.getDataLoopCount()),
                fatalErrorHandler);
        resources.add(loops::close);
        localProcess = new LocalProcess(seedSource.nextLong(), storage::getDurablePosition);
        network = new PeerNetwork(networkSettings, loops, localProcess, metrics);
        node = createNode(storage);
        credentials.forEach(credential -> node.getHealth().addCheck(credential::findProblem));
        BackupEndpoint backupEndpoint = resources.add(new BackupEndpoint(
                TaskSettings.fitToHeap(options.getName(), heapBytes), node, localProcess, loops.getControlLoop()));
        node.getReadiness().addStartCondition(() -> !warmUp.isRunning(), "warming up");
        node.getReadiness().addStartCondition(() -> !network.hasProxyBacklog(), "proxies are still connecting");
        node.getHealth().addCheck(warmUp::findProblem);
        network.setClusterView(node.getClusterView());
        respServer = new RespServer(
                options.getTuningOptions()
                        .getRequestOptions()
                        .createRespSettings(options.getCredentials(), heapBytes, log)
                        .withSpillDirectory(options.getDataDirectory()),
                loops,
                clock,
                node.getClusterClock(),
                metrics,
                new AdminService(node.getAdmin(), backupEndpoint::executeRequest, loops.getControlLoop()),
                createStatistics(),
                clientTls);
        node.getHealth().addCheck(respServer::findProblem);
        respServer.setProxyService(node.getProxyService());
        httpRoutes = new HttpRoutes(node.getAdmin(), node.getReadiness(), loops.getControlLoop(), metrics);
        SoftHeapLimit.enforceLimit(heapBytes, loops.getControlLoop());
        ProcessMetrics.monitorLoopDelay(metrics, loops);
        ProcessMetrics.registerGauges(metrics, options.getDataDirectory());
        ProcessMetrics.registerCounters(
                metrics,
                resources.add(new PauseMeter(() -> activity.getRequestCount()
                        + node.getRequestHealth()
                                .getTotal(RequestHealth.Stage.LOCAL_STORE)
                                .count())));
        HealthMetrics.registerGauges(metrics, node.getHealthMonitor(), node.getHealth());
    }

    /** Binds the ports and starts the protocol. */
    void start() throws IOException {
        NodeAddress address = options.getAddressOptions().getLocalAddress();
        resources.add(respServer::close);
        respServer.bind(getListenAddress(address.port()));
        respServer.bindClusterPort(getListenAddress(address.getClusterPort()));
        resources.add(network.bind());
        HttpServer httpServer = resources.add(new HttpServer(httpRoutes));
        httpServer.bind(getListenAddress(address.getHttpPort()));
        log.info(
                "listening for clients on %s, peers on port %d, HTTP on port %d and cluster clients on port %d; advertising %s; rack %s, data in %s"
                        .formatted(
                                address,
                                address.getPeerPort(),
                                address.getHttpPort(),
                                address.getClusterPort(),
                                options.getAddressOptions().getAdvertisedAddress(),
                                options.getRack(),
                                options.getDataDirectory()));
        if (options.getCredentials().get().clusterSecrets().isEmpty()
                && !options.getCredentials().get().passwords().client().isEmpty()) {
            log.warn(
                    "without --cluster-secret-file, whoever reaches the peer port can join the cluster and read every key");
        }
        loops.getControlLoop().execute(node::start);
    }

    void watchDisk(Duration timeout, Consumer<StorageException> onFailed) {
        storage.watchDisk(timeout, onFailed);
    }

    Node getNode() {
        return node;
    }

    EventLoops getLoops() {
        return loops;
    }

    /**
     * Announces the stop, and lets the requests of clients and peers finish. Only a node that {@code hasLeft} waits for idle clients,
     * because that wait would lengthen every restart.
     */
    void drain(boolean hasLeft) throws InterruptedException {
        httpRoutes.startDraining();
        // An announced stop delays healing by an hour. systemd also stops a node whose volume has vanished.
        if (!storage.isDiskFailing()) {
            loops.getControlLoop().execute(node::announceStop);
        }
        respServer.redirectClusterClients(hasLeft);
        respServer.drain(CLIENT_DRAIN_TIMEOUT);
        long deadlineNanos = System.nanoTime() + CLIENT_DRAIN_TIMEOUT.toNanos();
        boolean runsBatches;
        // The results of the last forwarded batch get a whole delay to reach their coordinator.
        do {
            runsBatches = node.hasForwardedBatches();
            Thread.sleep(PEER_DRAIN_DELAY);
        } while ((runsBatches || node.hasForwardedBatches()) && System.nanoTime() - deadlineNanos < 0);
    }

    private NodeStatistics createStatistics() {
        HealthMonitor monitor = node.getHealthMonitor();
        return new NodeStatistics(
                monitor::getKeyCount,
                monitor::getClusterKeyCount,
                activity::getRequestCount,
                localProcess::getClusterId);
    }

    private void startMonitoring() {
        metrics.registerGauge(
                "feature_level",
                "The active feature level.",
                () -> localProcess.getFeatureLevel().getNumber());
        CertificateExpiry expiry = options.getTlsOptions().getExpiry();
        metrics.registerGauge(
                "certificate_expiry_time_seconds",
                "Unix time at which the first of this node's certificates expires; +Inf without TLS.",
                expiry::getEarliestExpirySeconds);
        node.getHealth().addCheck(expiry);
        activity.start(loops.getControlLoop(), node.getHealth());
        node.getHealthMonitor().start(activity::readStreamedBytes);
    }

    private PeerNetworkSettings createNetworkSettings(Reloadable<@Nullable Tls> peerTls) {
        return new PeerNetworkSettings(
                getListenAddress(options.getAddressOptions().getLocalAddress().getPeerPort()),
                () -> options.getCredentials().get().clusterSecrets(),
                () -> options.getCredentials().get().proxySecrets(),
                peerTls,
                heapBytes / 6,
                Math.max(MIN_LARGE_FRAME_LIMIT_BYTES, heapBytes / 16),
                !options.getCredentials().get().passwords().client().isEmpty());
    }

    private Node createNode(StorageEngine storage) {
        List<NettyEventLoop> dataLoops = loops.getDataLoops();
        NodeSettings settings = new NodeSettings(
                options.getName(),
                options.getRack(),
                options.getClusterName(),
                options.isOnSharedNetwork(),
                options.getAddressOptions().getAdvertisedAddress(),
                network.createSeedSource(options.getAddressOptions().getSeeds()),
                network::listKnownAddresses,
                options.getTokenLimit(),
                options.getWeight(),
                options.getReplacedName(),
                options.isSpare(),
                options.getTuningOptions().createProtocolSettings(options.getMemoryBytes()));
        return new Node(
                settings,
                localProcess,
                createLoopContext(loops.getControlLoop(), network.getControlEndpoint(), storage),
                IntStream.range(0, dataLoops.size())
                        .mapToObj(index ->
                                createLoopContext(dataLoops.get(index), network.getDataEndpoint(index), storage))
                        .toList(),
                storage.openMetadata(loops.getControlLoop()),
                storage.getInspection(),
                new LifecycleListener());
    }

    private LoopContext createLoopContext(NettyEventLoop loop, PeerNetwork.Endpoint endpoint, StorageEngine storage) {
        Environment environment =
                new Environment(loop, clock, new SplittableRandom(seedSource.nextLong()), log, metrics);
        return new LoopContext(environment, endpoint.transport(), endpoint.dispatcher(), storage.openSession(loop));
    }

    private InetSocketAddress getListenAddress(int port) {
        return new InetSocketAddress(options.getAddressOptions().resolveListenAddress(), port);
    }

    /** Runs on the control loop. */
    private final class LifecycleListener implements NodeListener {
        @Override
        public void scheduleJoin(Runnable join) {
            var _ = warmUp.start().thenRun(() -> loops.getControlLoop().execute(join));
        }

        @Override
        public void onStart() {
            // No peer of a founder is warm enough to relieve it.
            boolean founder = Objects.requireNonNull(node.getClusterView().getMember(localProcess.getNodeId()))
                            .generation()
                    == 1;
            warmUp.startIfBusy(() -> founder || network.hasAcceptedDataConnection() || fetchPeerLoad());
            startMonitoring();
            respServer.startServing(
                    new SlotHints.Inputs(
                            node.getClusterView(),
                            node.startSlotReports(respServer::getCommandTotal),
                            network,
                            network.getControlEndpoint(),
                            localProcess.getNodeId(),
                            () -> AdvertisedPorts.select(localProcess, clock.getWallTimeMicros())),
                    IntStream.range(0, loops.getDataLoops().size())
                            .mapToObj(node::getCoordinator)
                            .toList());
        }

        /** Busy peers may reconnect late, so they are asked. Blocks the warm-up's thread. */
        private boolean fetchPeerLoad() {
            CompletableFuture<Boolean> busy = new CompletableFuture<>();
            loops.getControlLoop().execute(() -> node.checkPeerLoad(busy::complete));
            return busy.completeOnTimeout(false, PEER_LOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                            .join()
                    || network.hasAcceptedDataConnection();
        }

        @Override
        public void onStop(StopReason reason, String message) {
            stopListener.accept(
                    reason == StopReason.REJECTED
                            ? new StopCause.Rejection(message)
                            : new StopCause.Request(message, reason == StopReason.LEFT));
        }
    }
}
