package dev.tessaline.core.node;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.node.NodeMessages.Description;
import dev.tessaline.core.node.NodeMessages.Hello;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterRoster;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cluster for a blank process, and answers other blank processes. While no seed belongs to a cluster, blank
 * processes and their seeds collect each other as candidates for cluster creation. Confined to the control loop.
 */
final class Discovery {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HELLO_INTERVAL = Duration.ofMillis(500);
    private static final Duration CANDIDATE_LIFETIME = Duration.ofSeconds(5);
    private static final Duration FIRST_WARNING_DELAY = Duration.ofSeconds(10);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(60);

    private final ControlContext context;
    private final Consumer<ClusterRoster> rosterListener;
    private final Map<NodeAddress, Contact> contacts = new LinkedHashMap<>();
    private final Set<NodeAddress> pendingFetches = new HashSet<>();
    private boolean blank;
    private boolean seed;
    private long warningDeadlineNanos;

    private record Contact(Candidate candidate, long timeNanos) {}

    /** Returns the roster to offer to the given process, or null while this node has none. */
    @FunctionalInterface
    interface RosterSource {
        @Nullable
        ClusterRoster getRoster(long processId);
    }

    Discovery(ControlContext context, RosterSource rosterSource, Consumer<ClusterRoster> rosterListener) {
        this.context = context;
        this.rosterListener = rosterListener;
        context.rpc().register(NodeMessages.HELLO, (_, hello, reply) -> {
            seed |= hello.candidate() != null;
            recordContact(hello);
            reply.accept(createHello());
        });
        context.rpc()
                .register(
                        NodeMessages.DESCRIBE,
                        (sender, _, reply) -> reply.accept(new Description(
                                rosterSource.getRoster(sender.getStamp().processId()),
                                getCandidates(),
                                context.localProcess().getFeatureLevel())));
        context.rpc().register(NodeMessages.INVITE, (_, source, reply) -> {
            fetchRoster(source);
            reply.accept(Empty.INSTANCE);
        });
    }

    /** Contacts the seeds until a roster arrives, which goes to the listener once. */
    void start() {
        blank = true;
        warningDeadlineNanos = context.getTimeNanos() + FIRST_WARNING_DELAY.toNanos();
        contactSeeds();
    }

    boolean isBlank() {
        return blank;
    }

    /** Ends discovery with {@code roster}, whose cluster is at {@code featureLevel}. */
    void acceptRoster(ClusterRoster roster, FeatureLevel featureLevel) {
        if (blank) {
            context.localProcess().setFeatureLevel(featureLevel);
            blank = false;
            contacts.clear();
            rosterListener.accept(roster);
        }
    }

    /** Returns this process and the blank processes that it has heard from lately; nothing unless it is blank. */
    List<Candidate> getCandidates() {
        long nowNanos = context.getTimeNanos();
        contacts.values().removeIf(contact -> nowNanos - contact.timeNanos > CANDIDATE_LIFETIME.toNanos());
        return Stream.concat(
                        Stream.ofNullable(createHello().candidate()),
                        contacts.values().stream().map(Contact::candidate))
                .toList();
    }

    private Hello createHello() {
        return new Hello(blank ? context.createCandidate(seed) : null);
    }

    private void contactSeeds() {
        List<NodeAddress> seeds = context.settings().seeds();
        if (!blank || seeds.isEmpty()) {
            return;
        }
        if (context.getTimeNanos() - warningDeadlineNanos > 0) {
            warningDeadlineNanos += WARNING_INTERVAL.toNanos();
            context.getLog()
                    .warn(
                            "no answer from seeds %s; check the addresses, the peer port (TCP and UDP) and the cluster secret"
                                    .formatted(seeds));
        }
        for (NodeAddress address : seeds) {
            context.rpc()
                    .call(
                            NodeMessages.HELLO,
                            address,
                            createHello(),
                            CALL_TIMEOUT,
                            (stamp, hello) -> handleSeedReply(address, stamp, hello),
                            () -> {});
        }
        context.getLoop().schedule(HELLO_INTERVAL, this::contactSeeds);
    }

    private void handleSeedReply(NodeAddress address, ProcessStamp stamp, Hello hello) {
        warningDeadlineNanos = context.getTimeNanos() + FIRST_WARNING_DELAY.toNanos();
        recordContact(hello);
        if (stamp.clusterId() != ProcessStamp.NO_CLUSTER) {
            fetchRoster(address);
        }
    }

    private void recordContact(Hello hello) {
        Candidate candidate = hello.candidate();
        if (blank
                && candidate != null
                && candidate.processId() != context.localProcess().getProcessId()) {
            contacts.put(candidate.address(), new Contact(candidate, context.getTimeNanos()));
        }
    }

    /** Two fetches may overlap, so that one overloaded source does not delay the process. */
    private void fetchRoster(NodeAddress source) {
        if (blank && pendingFetches.size() < 2 && pendingFetches.add(source)) {
            context.rpc()
                    .call(
                            NodeMessages.DESCRIBE,
                            source,
                            Empty.INSTANCE,
                            CALL_TIMEOUT,
                            (_, description) -> {
                                pendingFetches.remove(source);
                                if (description.roster() != null) {
                                    acceptRoster(description.roster(), description.featureLevel());
                                }
                            },
                            () -> pendingFetches.remove(source));
        }
    }
}
