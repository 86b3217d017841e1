package dev.tessaline.core.proxy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.LatencyHistogram;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.proxy.ProxyMessages.ClusterDescription;
import dev.tessaline.core.proxy.ProxyMessages.Liveness;
import dev.tessaline.core.proxy.ProxyMessages.ViewReply;
import dev.tessaline.core.proxy.ProxyMessages.ViewRequest;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the long polls of the proxies that follow this node's view, and remembers those proxies. Each proxy follows
 * one node at a time. Confined to the control loop.
 */
public final class ProxyService {
    /** A proxy that exceeds this count is still answered, but not remembered. */
    private static final int MAX_FOLLOWER_COUNT = 8000;

    private static final int MAX_REPORT_BYTES = 2048;
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_KEY_RATE_BYTES = 64 << 10;
    private static final Duration KEY_RATE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETENTION = Duration.ofSeconds(5);

    private final Environment environment;
    private final LocalProcess localProcess;
    private final MembershipService membership;

    private final Map<Long, Follower> followers = new LinkedHashMap<>();
    private final Map<Long, PendingMeasurement> measurements = new HashMap<>();
    private Source source = new Source(() -> null, () -> "", Duration.ZERO, () -> 0);
    private long nextMeasurementId;
    private List<Member> members = List.of();
    private long memberDigest;
    private Liveness liveness = Liveness.ALL_UP;
    private long livenessDigest;
    private boolean ticking;

    /**
     * What the node tells proxies besides its view.
     *
     * @param cluster supplies null until the node has started as a member
     */
    public record Source(
            Supplier<@Nullable ClusterIdentity> cluster,
            Supplier<String> clusterName,
            Duration maxEventTimeLead,
            LongSupplier keyCount) {}

    /** A proxy's last poll. */
    private static final class Follower {
        private final ViewRequest request;
        private final long arrivalNanos;
        private final List<ProxyMessages.Measurement> unsentMeasurements = new ArrayList<>();
        private @Nullable Consumer<ViewReply> pendingReply;

        Follower(ViewRequest request, long arrivalNanos, Consumer<ViewReply> reply) {
            this.request = request;
            this.arrivalNanos = arrivalNanos;
            this.pendingReply = reply;
        }
    }

    private record PendingMeasurement(Set<Long> awaitedProcessIds, Consumer<WireReader> onRates, Runnable onComplete) {}

    public ProxyService(Environment environment, Rpc rpc, LocalProcess localProcess, MembershipService membership) {
        this.environment = environment;
        this.localProcess = localProcess;
        this.membership = membership;

        rpc.register(ProxyMessages.GET_VIEW, this::servePoll);
        rpc.register(ProxyMessages.REPORT_KEY_RATES, (sender, report, _) -> handleKeyRates(sender, report));
        rpc.register(ProxyMessages.LIST_PROXIES, (_, _, reply) -> reply.accept(listProxies()));
        registerGauges(environment.metrics());
        membership.addListener(() -> {
            if (ticking) {
                answerDuePolls();
            }
        });
    }

    /** Proxies listen on loopback, so only the nodes can show their requests to Prometheus. */
    private void registerGauges(Metrics metrics) {
        Map.of("read", Measure.READ_COUNT, "write", Measure.WRITE_COUNT)
                .forEach((kind, count) -> metrics.registerGauge(
                        "proxied_requests_per_second",
                        "Requests of the last 10 s at the proxies that follow this node.",
                        () -> sumRates(count),
                        "kind",
                        kind));
        Map.of(
                        "quorum",
                        Measure.QUORUM_FAILURE_COUNT,
                        "overload",
                        Measure.OVERLOAD_REFUSAL_COUNT,
                        "event_time",
                        Measure.REPORT_REFUSAL_COUNT)
                .forEach((cause, count) -> metrics.registerGauge(
                        "proxied_errors_per_second",
                        "Failed requests of the last 10 s at the proxies that follow this node.",
                        () -> sumRates(count),
                        "cause",
                        cause));
        metrics.registerGauge(
                "proxied_p99_seconds",
                "The p99 latency of the last 10 s at the proxies that follow this node, or 0 without requests.",
                () -> streamHealthReports()
                        .map(HealthReport::requestLatencies)
                        .reduce(LatencyHistogram.EMPTY, LatencyHistogram::add)
                        .estimateQuantileSeconds(0.99)
                        .orElse(0));
    }

    private double sumRates(Measure count) {
        return streamHealthReports()
                .mapToDouble(report -> report.getRatePerSecond(count))
                .sum();
    }

    private Stream<HealthReport> streamHealthReports() {
        return followers.values().stream()
                .map(follower -> follower.request.report().health());
    }

    public void setSource(Source newSource) {
        source = newSource;
    }

    /** Returns the last report of each proxy that has followed this node in the last seconds. */
    public ProxyMessages.ProxyList listProxies() {
        return new ProxyMessages.ProxyList(followers.values().stream()
                .map(follower -> follower.request.report())
                .toList());
    }

    public int getProxyCount() {
        return followers.size();
    }

    /** Returns the number of the highest feature level that this node and the proxies that follow it all support. */
    public int getSupportedLevelNumber() {
        return followers.values().stream()
                .mapToInt(follower -> follower.request.report().supportedLevelNumber())
                .reduce(localProcess.getSupportedLevel().getNumber(), Math::min);
    }

    /**
     * Asks the proxies that follow this node for their key rates during {@code duration}. It passes each result to {@code
     * onRates}, and runs {@code onComplete} after the last or a timeout.
     */
    public void measureKeyRates(Duration duration, Consumer<WireReader> onRates, Runnable onComplete) {
        if (followers.isEmpty()) {
            onComplete.run();
            return;
        }
        var measurement = new ProxyMessages.Measurement(
                localProcess.getProcessId() + nextMeasurementId++, (int) duration.toMillis());
        measurements.put(
                measurement.id(), new PendingMeasurement(new HashSet<>(followers.keySet()), onRates, onComplete));
        environment.loop().schedule(duration.plus(KEY_RATE_TIMEOUT), () -> finishMeasurement(measurement.id()));
        for (Follower follower : followers.values()) {
            follower.unsentMeasurements.add(measurement);
            answerPoll(follower);
        }
    }

    private void handleKeyRates(Sender sender, ProxyMessages.KeyRateReport report) {
        PendingMeasurement pending = measurements.get(report.measurementId());
        if (pending != null
                && report.rates().length <= MAX_KEY_RATE_BYTES
                && pending.awaitedProcessIds.remove(sender.getStamp().processId())) {
            pending.onRates.accept(new WireReader(report.rates()));
            if (pending.awaitedProcessIds.isEmpty()) {
                finishMeasurement(report.measurementId());
            }
        }
    }

    private void finishMeasurement(long id) {
        PendingMeasurement pending = measurements.remove(id);
        if (pending != null) {
            pending.onComplete.run();
        }
    }

    private void servePoll(Sender sender, ViewRequest request, Consumer<ViewReply> reply) {
        if (!sender.isProxy()
                || source.cluster.get() == null
                || request.report().toBytes().length > MAX_REPORT_BYTES) {
            return;
        }
        if (!ticking) {
            ticking = true;
            refreshView();
            environment.loop().schedule(TICK_INTERVAL, this::runTick);
        }
        var follower = new Follower(request, environment.clock().getTimeNanos(), reply);
        long processId = sender.getStamp().processId();
        long clusterId = sender.getStamp().clusterId();
        // A proxy of another cluster only learns that this is not its own. It must not hold back the feature level.
        boolean remembered = (clusterId == localProcess.getClusterId() || clusterId == ProcessStamp.NO_CLUSTER)
                && (followers.size() < MAX_FOLLOWER_COUNT || followers.containsKey(processId));
        Follower previous = remembered ? followers.put(processId, follower) : null;
        if (previous != null) {
            follower.unsentMeasurements.addAll(previous.unsentMeasurements);
        }
        if (!remembered || isOutdated(request) || !follower.unsentMeasurements.isEmpty()) {
            answerPoll(follower);
        }
    }

    /** A change of a slot report reaches no listener, so the tick finds it. */
    private void runTick() {
        answerDuePolls();
        long nowNanos = environment.clock().getTimeNanos();
        followers.values().removeIf(follower -> nowNanos - follower.arrivalNanos > RETENTION.toNanos());
        ticking = !followers.isEmpty();
        if (ticking) {
            environment.loop().schedule(TICK_INTERVAL, this::runTick);
        }
    }

    private void answerDuePolls() {
        refreshView();
        long dueNanos = environment.clock().getTimeNanos()
                - ProxyMessages.MAX_POLL_DURATION.minus(TICK_INTERVAL).toNanos();
        for (Follower follower : followers.values()) {
            if (isOutdated(follower.request) || follower.arrivalNanos - dueNanos <= 0) {
                answerPoll(follower);
            }
        }
    }

    private boolean isOutdated(ViewRequest request) {
        return request.memberDigest() != memberDigest || request.livenessDigest() != livenessDigest;
    }

    private void answerPoll(Follower follower) {
        Consumer<ViewReply> reply = follower.pendingReply;
        if (reply == null) {
            return;
        }
        follower.pendingReply = null;
        var description = new ClusterDescription(
                Objects.requireNonNull(source.cluster.get()),
                localProcess.getFeatureLevel().getNumber(),
                source.maxEventTimeLead,
                source.keyCount.getAsLong(),
                source.clusterName.get());
        reply.accept(new ViewReply(
                description,
                memberDigest,
                follower.request.memberDigest() == memberDigest ? List.of() : members,
                livenessDigest,
                liveness,
                List.copyOf(follower.unsentMeasurements)));
        follower.unsentMeasurements.clear();
    }

    @SuppressWarnings("ReferenceEquality") // The list is one instance until a member changes.
    private void refreshView() {
        if (members != membership.getMembers()) {
            members = membership.getMembers();
            memberDigest = computeDigest(writer -> writer.writeList(members));
        }
        Set<NodeId> downIds = new TreeSet<>();
        Map<NodeId, SlotReport> slotReports = new TreeMap<>();
        for (Member member : members) {
            SlotReport report = membership.findSlotReport(member.id());
            if (member.state().isDeparted()) {
                continue;
            }
            // A node is never DOWN in its own view.
            if (membership.isReportedDown(member.id()) || membership.hasAnnouncedStop(member.id())) {
                downIds.add(member.id());
            } else if (report != null && !report.equals(SlotReport.SERVING)) {
                slotReports.put(member.id(), report);
            }
        }
        liveness = new Liveness(membership.isIsolated(), downIds, slotReports);
        // Shares change too often to wake thousands of proxies, so they wait for the end of a poll.
        livenessDigest = computeDigest(new Liveness(liveness.isolated(), downIds, Map.of()));
    }

    /** Never returns 0, which a proxy sends to get an answer at once. */
    private static long computeDigest(Encodable value) {
        return Hashing.xxh3_64().hashBytesToLong(value.toBytes()) | 1;
    }
}
