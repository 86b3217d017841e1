package dev.tessaline.core.proxy;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.proxy.ProxyMessages.ClusterDescription;
import dev.tessaline.core.proxy.ProxyMessages.ViewReply;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.replica.AbsentReplica;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.FollowerClock;
import dev.tessaline.core.update.KeyUpdateCodec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator that is no member and stores nothing, without I/O: the server and the simulator both run this class. It
 * follows the members and the time of the cluster of its seeds, and then runs one {@link Coordinator} per data
 * loop. Confined to the control loop, unless a method says otherwise.
 */
public final class Proxy {
    /** How long no member must have answered before another cluster with the same name counts as the successor. */
    private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(10);

    private final ProxySettings settings;
    private final LocalProcess localProcess;
    private final Environment environment;
    private final List<Loop> dataLoops;
    private final Listener listener;
    private final Rpc rpc;
    private final LocalHealth health;
    private final RequestHealth requestHealth = new RequestHealth();
    private final ProxyView view = new ProxyView();
    private final ClusterSelector selector;
    private final ViewFollower follower;
    private final FollowerClock clock;
    private volatile @Nullable ClusterDescription cluster;
    private String startProblem = "no member of a cluster has answered yet; check --seeds and the proxy secret";
    /** The last address at which another cluster has answered, since the last answer of a member. */
    private @Nullable NodeAddress foreignSource;

    private long lastViewNanos;
    private boolean connecting;
    private boolean serving;

    /** What the components of one event loop run on. */
    public record Loop(Environment environment, Transport transport, MessageDispatcher dispatcher) {}

    /** The process around a proxy. It is called on the control loop. */
    public interface Listener {
        /** Each of {@code coordinators} is confined to the data loop with its index. */
        void onStart(List<Coordinator> coordinators);

        /** The settings do not fit the cluster, so the process must end. */
        void onRejection(String message);

        /** The cluster has been created anew, so a new proxy must replace this one, whose state belongs to the former. */
        void onClusterReplaced(String message);

        /** Counts the requests per key for {@code duration}, and passes the encoded rates to {@code onRates} on the control loop. */
        void measureKeyRates(Duration duration, Consumer<byte[]> onRates);
    }

    public Proxy(
            ProxySettings settings, LocalProcess localProcess, Loop control, List<Loop> dataLoops, Listener listener) {
        localProcess.setProxyRole();
        this.settings = settings;
        this.localProcess = localProcess;
        this.environment = control.environment;
        this.dataLoops = dataLoops;
        this.listener = listener;
        this.health = new LocalHealth(settings.name());
        this.rpc = new Rpc(environment, control.transport, control.dispatcher);
        this.selector = new ClusterSelector(settings);
        this.follower = new ViewFollower(environment, rpc, view, settings.seeds(), selector, new ViewListener());
        this.clock = new FollowerClock(environment, rpc, view);
    }

    public void start() {
        follower.start();
    }

    /** Returns why requests would fail for lack of a cluster, or empty if the proxy is ready. */
    public Optional<String> findReadinessProblem() {
        if (!serving) {
            return Optional.of(startProblem);
        }
        if (follower.isDisconnected()) {
            return Optional.of(
                    foreignSource == null
                            ? "no member answers"
                            : "no member answers, and %s belongs to another cluster; if that replaces the former one, restart this proxy"
                                    .formatted(foreignSource));
        }
        long upRackCount = view.getMembers().stream()
                .filter(view::isUpReplica)
                .map(Member::rack)
                .distinct()
                .count();
        if (upRackCount < 2) {
            return Optional.of("no quorum: fewer than two racks have a node that is UP");
        }
        return clock.reachesTwoRacks()
                ? Optional.empty()
                : Optional.of("no quorum: fewer than two racks answer this proxy");
    }

    public ClusterView getClusterView() {
        return view;
    }

    public ClusterClock getClusterClock() {
        return clock;
    }

    public LocalHealth getHealth() {
        return health;
    }

    /** Returns a node's estimate of the keys of the cluster. Any thread may call this method. */
    public long getClusterKeyCount() {
        ClusterDescription described = cluster;
        return described == null ? 0 : described.keyCount();
    }

    /** Queries carry the time, from which a replica learns of its own pause, so the first one needs it. */
    private void connectIfTimeKnown() {
        if (!connecting && clock.getTime().isKnown()) {
            connecting = true;
            startProblem = "connecting to the members";
            new ConnectionWarmUp(environment, view, dataLoops, this::startServing).start();
        }
    }

    private void startServing() {

        serving = true;
        ReplicationSettings replication = ReplicationSettings.DEFAULT
                .withRequestTimeout(settings.requestTimeout())
                .withMaxEventTimeLeadSource(
                        () -> Objects.requireNonNull(cluster).maxEventTimeLead());
        environment.log().info("serving cluster %016x".formatted(localProcess.getClusterId()));
        listener.onStart(dataLoops.stream()
                .map(loop -> createCoordinator(replication, loop))
                .toList());
    }

    /** A data loop receives no message, and so does not use its dispatcher, before its coordinator sends a request. */
    private Coordinator createCoordinator(ReplicationSettings replication, Loop loop) {
        return new Coordinator(
                ReplicationContext.createForProxy(replication, localProcess, view, clock, requestHealth),
                loop.environment,
                loop.transport,
                loop.dispatcher,
                new AbsentReplica(clock, loop.environment.clock()),
                KeyUpdateCodec.INSTANCE);
    }

    private final class ViewListener implements ViewFollower.Listener {
        private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

        private boolean hasWarned;
        private long lastWarningNanos;

        @Override
        public ProxyReport createReport() {
            return new ProxyReport(
                    localProcess.getProcessId(),
                    settings.name(),
                    Objects.requireNonNullElse(settings.rackName(), ""),
                    localProcess.getSupportedLevel().getNumber(),
                    health.createReport());
        }

        @Override
        public boolean acceptCluster(NodeAddress source, ViewReply reply) {
            ClusterIdentity identity = reply.cluster().identity();
            if (cluster != null) {
                boolean isMember = identity.clusterId() == localProcess.getClusterId();
                foreignSource = isMember ? null : source;
                if (!isMember && isSuccessor(reply)) {
                    listener.onClusterReplaced(
                            "no member of cluster %016x answers, and the seeds belong to cluster %016x, which has the same name"
                                    .formatted(localProcess.getClusterId(), identity.clusterId()));
                }
                // A cluster that was adopted below feature level 6 names itself only now.
                if (isMember && hasOtherName(reply)) {
                    listener.onRejection(describeOtherName(source, reply));
                    return false;
                }
                return isMember;
            }
            if (!isIntendedCluster(source, reply)) {
                return false;
            }
            if (reply.cluster().featureLevelNumber() < FeatureLevel.OLDEST_FOR_PROXIES.getNumber()) {
                startProblem =
                        "the cluster is at feature level %d, and a proxy needs %d; finish the upgrade of the nodes"
                                .formatted(
                                        reply.cluster().featureLevelNumber(),
                                        FeatureLevel.OLDEST_FOR_PROXIES.getNumber());
                return false;
            }
            String rackName = settings.rackName();
            if (rackName != null && !identity.rackNames().contains(rackName)) {
                listener.onRejection("--rack must be one of %s, got '%s'".formatted(identity.rackNames(), rackName));
                return false;
            }
            if (rackName != null) {
                localProcess.setProxyRack(identity.rackNames().indexOf(rackName));
            }
            localProcess.setIdentity(identity.clusterId(), NodeId.NONE, 0);
            return true;
        }

        /** Below feature level 6 a cluster does not send its name, so the seeds decide. */
        private boolean isIntendedCluster(NodeAddress source, ViewReply reply) {
            if (hasOtherName(reply)) {
                reportStartProblem(describeOtherName(source, reply));
                return false;
            }
            if (settings.clusterName() != null && reply.cluster().clusterName() != null) {
                return true;
            }
            boolean confirmed = selector.isConfirmed(reply);
            if (!confirmed && selector.hasPolledAllSeeds()) {
                reportStartProblem(
                        "most seeds must belong to one cluster, but %s; correct --seeds, or set --cluster-name"
                                .formatted(selector.describeAnswers()));
            }
            return confirmed;
        }

        private boolean hasOtherName(ViewReply reply) {
            String actualName = reply.cluster().clusterName();
            return settings.clusterName() != null && actualName != null && !actualName.equals(settings.clusterName());
        }

        private String describeOtherName(NodeAddress source, ViewReply reply) {
            return "--cluster-name is '%s', but the cluster of %s has the name '%s'; correct --cluster-name or --seeds"
                    .formatted(settings.clusterName(), source, reply.cluster().clusterName());
        }

        private void reportStartProblem(String problem) {
            long nowNanos = environment.clock().getTimeNanos();
            if (!hasWarned || nowNanos - lastWarningNanos >= WARNING_INTERVAL.toNanos()) {
                hasWarned = true;
                lastWarningNanos = nowNanos;
                environment.log().warn(problem);
            }
            startProblem = problem;
        }

        private boolean isSuccessor(ViewReply reply) {
            String name = settings.clusterName() != null
                    ? settings.clusterName()
                    : Objects.requireNonNull(cluster).clusterName();
            return follower.isDisconnected()
                    && environment.clock().getTimeNanos() - lastViewNanos >= REPLACEMENT_DELAY.toNanos()
                    && name != null
                    && name.equals(reply.cluster().clusterName())
                    && selector.isConfirmed(reply);
        }

        @Override
        public void onViewUpdated(NodeAddress source, ViewReply reply) {
            lastViewNanos = environment.clock().getTimeNanos();
            boolean first = cluster == null;
            cluster = reply.cluster();
            int levelNumber = reply.cluster().featureLevelNumber();
            // A node at a level above the supported one refuses the connection.
            if (levelNumber > localProcess.getFeatureLevel().getNumber()
                    && levelNumber <= localProcess.getSupportedLevel().getNumber()) {
                localProcess.setFeatureLevel(FeatureLevel.fromNumber(levelNumber));
            }
            for (ProxyMessages.Measurement measurement : reply.measurements()) {
                listener.measureKeyRates(
                        Duration.ofMillis(measurement.durationMillis()),
                        rates -> rpc.call(
                                ProxyMessages.REPORT_KEY_RATES,
                                source,
                                new ProxyMessages.KeyRateReport(measurement.id(), rates),
                                Duration.ZERO,
                                (_, _) -> {}));
            }
            if (first) {
                startProblem = "waiting for the time of two racks";
                clock.start(Proxy.this::connectIfTimeKnown);
            }
        }
    }
}
