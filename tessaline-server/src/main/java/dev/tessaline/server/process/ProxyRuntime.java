package dev.tessaline.server.process;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.proxy.Proxy;
import dev.tessaline.core.proxy.ProxySettings;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.admin.HttpServer;
import dev.tessaline.server.admin.ProxyHttpRoutes;
import dev.tessaline.server.config.ProxyOptions;
import dev.tessaline.server.config.Reloadable;
import dev.tessaline.server.monitoring.PauseMeter;
import dev.tessaline.server.monitoring.PrometheusMetrics;
import dev.tessaline.server.monitoring.RecentActivity;
import dev.tessaline.server.resp.NodeStatistics;
import dev.tessaline.server.resp.RespServer;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.NettyEventLoop;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerNetworkSettings;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The threads and sockets of a proxy, connected to its core. Confined to the main thread. */
final class ProxyRuntime {
    private static final Duration CLIENT_DRAIN_TIMEOUT = Duration.ofSeconds(5);

    /** The limits on queues and buffers follow from this. They keep under 80 MiB alive: see journal/proxy.md. */
    private static final long HEAP_BYTES = 96L << 20;

    /** A value of the maximum size goes to three replicas at once, and a silent one may hold two, which leaves room for the others. */
    private static final long LARGE_FRAME_LIMIT_BYTES = 34L << 20;

    /** A node merges the keys of hundreds of proxies. */
    private static final int MAX_REPORTED_KEY_COUNT = 50;

    private final ProxyOptions options;
    private final EventLog log;
    private final ResourceScope resources;
    private final Consumer<StopCause> stopListener;
    private final PrometheusMetrics metrics = new PrometheusMetrics();
    private final SecureRandom seedSource = new SecureRandom();
    private final Clock clock = new SystemClock();
    private final RecentActivity activity = new RecentActivity(metrics, clock);
    private final EventLoops loops;
    private final Proxy proxy;
    private final RespServer respServer;
    private final ProxyHttpRoutes httpRoutes;
    private final WarmUp warmUp;

    /** Builds the proxy. Everything that must be closed is added to {@code resources}. */
    ProxyRuntime(
            ProxyOptions options,
            EventLog log,
            ResourceScope resources,
            Consumer<StopCause> stopListener,
            Consumer<Throwable> fatalErrorHandler) {
        this.options = options;
        this.log = log;
        this.resources = resources;
        this.stopListener = stopListener;
        Reloadable<@Nullable SslContext> clientTls = options.getTlsOptions().getClientPortContext();
        List<Reloadable<?>> credentials = List.of(options.getCredentials(), clientTls, options.getPeerTls());
        resources.add(new CredentialReloader(credentials, log, metrics));
        loops = new EventLoops(options.getDataLoopCount(), fatalErrorHandler);
        resources.add(loops::close);
        LocalProcess localProcess = new LocalProcess(seedSource.nextLong(), () -> 0);
        proxy = createProxy(localProcess);
        respServer = new RespServer(
                options.getRequestOptions()
                        .createRespSettings(options.getCredentials(), HEAP_BYTES, log)
                        .asProxy(),
                loops,
                clock,
                proxy.getClusterClock(),
                metrics,
                _ -> CompletableFuture.failedStage(new UnsupportedOperationException(
                        "a proxy cannot administer the cluster; send this command to a node")),
                new NodeStatistics(
                        () -> Member.RACK_COUNT * proxy.getClusterKeyCount(),
                        proxy::getClusterKeyCount,
                        activity::getRequestCount,
                        localProcess::getClusterId),
                clientTls);
        warmUp = resources.add(new WarmUp(new ProxyWarmUpTarget(), options.getMaxWarmUpDuration(), log));
        httpRoutes = new ProxyHttpRoutes(proxy, warmUp::isRunning, loops.getControlLoop(), metrics);
        credentials.forEach(credential -> proxy.getHealth().addCheck(credential::findProblem));
        proxy.getHealth().addCheck(respServer::findProblem);
        proxy.getHealth().addCheck(options.getTlsOptions().getExpiry());
        ProcessMetrics.monitorLoopDelay(metrics, loops);
        ProcessMetrics.registerGauges(metrics);
        ProcessMetrics.registerCounters(metrics, resources.add(new PauseMeter(activity::getRequestCount)));
    }

    /** Binds the client port and the HTTP port, and starts to look for the cluster. */
    void start() throws IOException {
        resources.add(respServer::close);
        respServer.bind(new InetSocketAddress(options.getListenAddress(), options.getPort()));
        resources
                .add(new HttpServer(httpRoutes))
                .bind(new InetSocketAddress(options.getListenAddress(), options.getHttpPort()));
        // It binds free ports, which must not be those above.
        var _ = warmUp.start();
        log.info("proxy listening on %s for clients on port %d and HTTP on port %d; seeds %s"
                .formatted(
                        options.getListenAddress().getHostAddress(),
                        options.getPort(),
                        options.getHttpPort(),
                        options.getSeeds()));
        loops.getControlLoop().execute(() -> {
            activity.startWithoutStorage(loops.getControlLoop(), proxy.getHealth());
            proxy.start();
        });
    }

    /** Lets the requests that have arrived finish. */
    void drain() {
        httpRoutes.startDraining();
        respServer.drain(CLIENT_DRAIN_TIMEOUT);
    }

    private Proxy createProxy(LocalProcess localProcess) {
        var networkSettings = new PeerNetworkSettings(
                new InetSocketAddress(options.getListenAddress(), 0),
                List::of,
                () -> options.getCredentials().get().proxySecrets(),
                options.getPeerTls(),
                HEAP_BYTES / 6,
                LARGE_FRAME_LIMIT_BYTES);
        PeerNetwork network = new PeerNetwork(networkSettings, loops, localProcess, metrics);
        Proxy created = new Proxy(
                new ProxySettings(
                        options.getName(),
                        options.getRack(),
                        options.getClusterName(),
                        network.createSeedSource(options.getSeeds()),
                        network::listKnownAddresses,
                        options.getRequestOptions().getRequestTimeout()),
                localProcess,
                createLoop(loops.getControlLoop(), network.getControlEndpoint()),
                IntStream.range(0, loops.getDataLoops().size())
                        .mapToObj(index -> createLoop(loops.getDataLoops().get(index), network.getDataEndpoint(index)))
                        .toList(),
                new LifecycleListener());
        created.getClusterView().addListener(network::resetReconnectDelays);
        return created;
    }

    private Proxy.Loop createLoop(NettyEventLoop loop, PeerNetwork.Endpoint endpoint) {
        return new Proxy.Loop(
                new Environment(loop, clock, new SplittableRandom(seedSource.nextLong()), log, metrics),
                endpoint.transport(),
                endpoint.dispatcher());
    }

    private final class LifecycleListener implements Proxy.Listener {
        @Override
        public void onStart(List<Coordinator> coordinators) {
            respServer.startServingAsProxy(coordinators);
        }

        @Override
        public void measureKeyRates(Duration duration, Consumer<byte[]> onRates) {
            var _ = respServer
                    .measureKeyRates(duration)
                    .thenAcceptAsync(
                            rates -> onRates.accept(rates.encodeTopKeys(MAX_REPORTED_KEY_COUNT)),
                            loops.getControlLoop());
        }

        @Override
        public void onClusterReplaced(String message) {
            stopListener.accept(new StopCause.ClusterReplacement(message));
        }

        @Override
        public void onRejection(String message) {
            stopListener.accept(new StopCause.Rejection(message));
        }
    }
}
