package dev.tessaline.core.proxy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.LocalProcess;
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
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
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
import org.jspecify.annotations.Nullable;

/**
 * Answers the long polls of the proxies that follow this node's view, and remembers those proxies. Each proxy follows
 * one node at a time. Confined to the control loop.
 */
public final class ProxyService {
    /** A proxy that exceeds this count is still answered, but not remembered. */
    private static final int MAX_FOLLOWER_COUNT = 20_000;

    private static final int MAX_REPORT_BYTES = 2048;
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETENTION = Duration.ofSeconds(5);

    private final Environment environment;
    private final LocalProcess localProcess;
    private final MembershipService membership;
    private final Source source;
    private final Map<Long, Follower> followers = new LinkedHashMap<>();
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
            Supplier<@Nullable ClusterIdentity> cluster, Duration maxEventTimeLead, LongSupplier keyCount) {}

    /** A proxy's last poll. */
    private static final class Follower {
        private final ViewRequest request;
        private final long arrivalNanos;
        private @Nullable Consumer<ViewReply> pendingReply;

        Follower(ViewRequest request, long arrivalNanos, Consumer<ViewReply> reply) {
            this.request = request;
            this.arrivalNanos = arrivalNanos;
            this.pendingReply = reply;
        }
    }

    public ProxyService(
            Environment environment, Rpc rpc, LocalProcess localProcess, MembershipService membership, Source source) {
        this.environment = environment;
        this.localProcess = localProcess;
        this.membership = membership;
        this.source = source;
        rpc.register(ProxyMessages.GET_VIEW, this::servePoll);
        membership.addListener(() -> {
            if (ticking) {
                answerDuePolls();
            }
        });
    }

    /** Returns the last report of each proxy that has followed this node in the last seconds. */
    public List<ProxyReport> listProxies() {
        return followers.values().stream()
                .map(follower -> follower.request.report())
                .toList();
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
        boolean remembered = followers.size() < MAX_FOLLOWER_COUNT || followers.containsKey(processId);
        if (remembered) {
            followers.put(processId, follower);
        }
        if (!remembered || isOutdated(request)) {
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
                source.keyCount.getAsLong());
        reply.accept(new ViewReply(
                description,
                memberDigest,
                follower.request.memberDigest() == memberDigest ? List.of() : members,
                livenessDigest,
                liveness,
                Duration.ZERO));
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
            if (membership.isReportedDown(member.id())) {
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
