package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the <i>home</i> of a contended key: the first responsive owner, in an order that depends only on the token.
 * Coordinators that choose differently only contend. Confined to one data loop.
 *
 * <p>A forwarded write cannot be hedged, so it goes only to a node that has just answered a probe. A node that dies
 * then leaves only the writes of its last milliseconds UNCERTAIN.
 */
final class HomeSelector {
    /** A probe times out after this many hedge delays, and its ticket is used for as long. */
    private static final int PROBE_HEDGE_DELAY_COUNT = 2;

    private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private final Environment environment;
    private final Transport transport;
    private final RoundTable rounds;
    private final Map<NodeId, Home> homes = new HashMap<>();

    HomeSelector(Environment environment, Transport transport, MessageDispatcher dispatcher, RoundTable rounds) {
        this.environment = environment;
        this.transport = transport;
        this.rounds = rounds;
        dispatcher.register(ForwardTicket.TYPE, ForwardTicket::decode, this::handleTicket);
    }

    /** Returns null if no owner is available. */
    @Nullable
    Home selectHome(long token) {
        List<NodeId> owners = rounds.listOwners(token);
        for (int offset = 0; offset < owners.size(); offset++) {
            NodeId owner = owners.get((Math.floorMod(token, owners.size()) + offset) % owners.size());
            if (rounds.getCluster().isUp(owner)) {
                Home home = homes.computeIfAbsent(owner, Home::new);
                if (home.checkAvailability()) {
                    return home;
                }
            }
        }
        return null;
    }

    Duration getProbeTimeout() {
        return Duration.ofNanos(
                Math.min(PROBE_HEDGE_DELAY_COUNT * rounds.getHedgeDelayNanos(), rounds.getMaxHedgeDelayNanos()));
    }

    private void handleTicket(Sender sender, ForwardTicket ticket) {
        Home home = homes.get(sender.getNodeId());
        if (home != null && home.probeTimer != null && ticket.probeId() == home.probeId) {
            home.finishProbe(ticket);
        }
    }

    /** What this loop knows about one owner. */
    final class Home {
        private final NodeId node;
        private List<Runnable> waiters = new ArrayList<>();
        private @Nullable Cancellable probeTimer;
        private long probeId;

        /** Null before the first probe has ended, and after one has timed out. */
        private @Nullable ForwardTicket ticket;

        private long probeEndNanos;
        private boolean avoided;
        private long nextProbeNanos;

        private Home(NodeId node) {
            this.node = node;
        }

        NodeId getNode() {
            return node;
        }

        boolean isAvoided() {
            return avoided;
        }

        /** Avoids this node until it has answered a probe that starts after {@code nanos}. */
        void avoidFor(long nanos) {
            if (!avoided || rounds.getTimeNanos() + nanos - nextProbeNanos > 0) {
                nextProbeNanos = rounds.getTimeNanos() + nanos;
            }
            avoided = true;
        }

        /** Returns {@code deadlineNanos} or an earlier time in the clocks of this node, or null without a recent ticket. */
        @Nullable
        ForwardTicket convertDeadline(long deadlineNanos) {
            return ticket == null
                            || rounds.getTimeNanos() - probeEndNanos
                                    > getProbeTimeout().toNanos()
                    ? null
                    : ticket.addNanos(deadlineNanos - probeEndNanos);
        }

        /** Runs {@code onFinished} once there is a recent ticket, or this node is avoided. */
        void startProbe(Runnable onFinished) {
            waiters.add(onFinished);
            if (probeTimer == null) {
                probeId = environment.random().nextLong();
                probeTimer = rounds.getLoop().schedule(getProbeTimeout(), () -> finishProbe(null));
                send(new ForwardTicket.Probe(probeId));
            }
        }

        void send(Message message) {
            Member member = rounds.getCluster().getMember(node);
            if (member != null) {
                transport.send(Lane.DATA, member.address(), message);
            }
        }

        private boolean checkAvailability() {
            if (avoided && probeTimer == null && rounds.getTimeNanos() - nextProbeNanos >= 0) {
                startProbe(() -> {});
            }
            return !avoided;
        }

        private void finishProbe(@Nullable ForwardTicket newTicket) {
            Objects.requireNonNull(probeTimer).cancel();
            probeTimer = null;
            ticket = newTicket;
            // The time of the turn may precede the readings of the ticket.
            probeEndNanos = environment.clock().getTimeNanos();
            if (newTicket == null) {
                avoidFor(MIN_PROBE_INTERVAL_NANOS);
            } else if (probeEndNanos - nextProbeNanos >= 0) {
                avoided = false;
            }
            List<Runnable> finished = waiters;
            waiters = new ArrayList<>();
            finished.forEach(Runnable::run);
        }
    }
}
