package dev.tessaline.core.proxy;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.proxy.ProxyMessages.ViewReply;
import dev.tessaline.core.proxy.ProxyMessages.ViewRequest;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ProxyView} current by long polls of one node, its source. It changes the source when that fails or may
 * be on the small side of a partition, and otherwise once a minute. Confined to the control loop.
 */
final class ViewFollower {
    private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);
    private static final Duration MAX_REPLY_TIMEOUT = Duration.ofSeconds(8);

    /** Lets changes accumulate, and bounds the rate at which two sources that differ can alternate. */
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);

    private static final Duration MAX_SOURCE_AGE = Duration.ofMinutes(1);

    /** After this many failures in a row, every member may have changed its address, so the seeds are asked too. */
    private static final int FAILURES_BEFORE_SEEDS = 2;

    private static final int FAILURES_PER_WARNING = 10;

    private final Environment environment;
    private final Rpc rpc;
    private final ProxyView view;
    private final Supplier<List<NodeAddress>> seeds;
    private final ClusterSelector selector;
    private final Listener listener;
    private long memberDigest;
    private long livenessDigest;
    private long sourceStartNanos;
    private int failureCount;
    private int seedIndex;

    /** The proxy that the view is for. */
    interface Listener {
        ProxyReport createReport();

        /** Returns whether {@code reply} may be applied to the view. It precedes {@link #onViewUpdated}. */
        boolean acceptCluster(NodeAddress source, ViewReply reply);

        void onViewUpdated(NodeAddress source, ViewReply reply);
    }

    ViewFollower(
            Environment environment,
            Rpc rpc,
            ProxyView view,
            Supplier<List<NodeAddress>> seeds,
            ClusterSelector selector,
            Listener listener) {
        this.environment = environment;
        this.rpc = rpc;
        this.view = view;
        this.seeds = seeds;
        this.selector = selector;
        this.listener = listener;
        this.seedIndex = environment.random().nextInt();
    }

    void start() {
        changeSource(null);
    }

    /** Returns whether the last polls, of different nodes, have all failed. */
    boolean isDisconnected() {
        return failureCount > FAILURES_BEFORE_SEEDS + 1;
    }

    private void changeSource(@Nullable NodeAddress previous) {
        sourceStartNanos = environment.clock().getTimeNanos();
        List<NodeAddress> members = view.getMembers().stream()
                .filter(member -> (failureCount > FAILURES_BEFORE_SEEDS || view.isSourceIsolated())
                        ? !member.state().isDeparted()
                        : view.isUp(member.id()))
                .map(Member::address)
                .filter(address -> !address.equals(previous))
                .toList();
        boolean asksSeed = members.isEmpty() || (failureCount > FAILURES_BEFORE_SEEDS && failureCount % 2 == 0);
        if (asksSeed) {
            List<NodeAddress> addresses = seeds.get();
            pollSource(addresses.get(Math.floorMod(seedIndex++, addresses.size())), true);
        } else {
            pollSource(members.get(environment.random().nextInt(members.size())), false);
        }
    }

    /** After a failure the next source answers at once, because no view has the liveness digest 0. */
    private void pollSource(NodeAddress source, boolean seed) {
        Duration timeout = REPLY_TIMEOUT.multipliedBy(1 + failureCount / 2);
        timeout = timeout.compareTo(MAX_REPLY_TIMEOUT) < 0 ? timeout : MAX_REPLY_TIMEOUT;
        rpc.call(
                ProxyMessages.GET_VIEW,
                source,
                new ViewRequest(memberDigest, livenessDigest, listener.createReport()),
                livenessDigest == 0 ? timeout : timeout.plus(ProxyMessages.MAX_POLL_DURATION),
                (stamp, reply) -> handleReply(source, seed, stamp.nodeId(), reply),
                () -> handleFailure(source));
    }

    private void handleReply(NodeAddress source, boolean seed, NodeId sourceId, ViewReply reply) {
        selector.recordAnswer(source, reply.cluster().identity().clusterId());
        if (!listener.acceptCluster(source, reply)) {
            // Before the first view, an answer of any cluster shows that the timeout suffices.
            failureCount = view.getMembers().isEmpty() ? 0 : failureCount + 1;
            livenessDigest = 0;
            environment
                    .loop()
                    .schedule(
                            selector.hasPolledAllSeeds() ? ProxyMessages.MAX_POLL_DURATION : MIN_POLL_INTERVAL,
                            () -> changeSource(source));
            return;
        }
        selector.clearAnswers();
        failureCount = 0;
        memberDigest = reply.memberDigest();
        livenessDigest = reply.livenessDigest();
        view.applyUpdate(sourceId, reply.members(), reply.liveness());
        listener.onViewUpdated(source, reply);
        long presentCount = view.getMembers().stream()
                .filter(member -> !member.state().isDeparted())
                .count();
        // All proxies share the seeds, so they spread over the members.
        boolean keepsSource = !seed
                && view.isUp(sourceId)
                && !isLeaving(sourceId)
                && !reply.liveness().isolated()
                && 2L * reply.liveness().downIds().size() <= presentCount
                && environment.clock().getTimeNanos() - sourceStartNanos < MAX_SOURCE_AGE.toNanos();
        environment
                .loop()
                .schedule(
                        MIN_POLL_INTERVAL, keepsSource ? () -> pollSource(source, false) : () -> changeSource(source));
    }

    private boolean isLeaving(NodeId id) {
        return Objects.requireNonNull(view.getMember(id)).state() == NodeState.LEAVING;
    }

    private void handleFailure(NodeAddress source) {
        selector.recordSilence(source);
        view.recordSilence(source);
        if (++failureCount % FAILURES_PER_WARNING == 0) {
            environment
                    .log()
                    .warn(
                            "no member has answered %d requests, the last at %s; check --seeds, the peer port and the proxy secret"
                                    .formatted(failureCount, source));
        }
        livenessDigest = 0;
        changeSource(source);
    }
}
