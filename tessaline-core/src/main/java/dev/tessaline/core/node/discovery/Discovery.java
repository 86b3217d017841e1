package dev.tessaline.core.node.discovery;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeMessages.Description;
import dev.tessaline.core.node.context.NodeMessages.Hello;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.node.identity.SeedDiscovery;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cluster for a blank process, and answers other blank processes. A {@link SeedDiscovery} chooses the cluster.
 * While no seed belongs to one, blank
 * processes and their seeds collect each other as candidates for cluster creation. Confined to the control loop.
 */
public final class Discovery {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HELLO_INTERVAL = Duration.ofMillis(500);
    private static final Duration CANDIDATE_LIFETIME = Duration.ofSeconds(5);
    private static final Duration FIRST_WARNING_DELAY = Duration.ofSeconds(10);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(60);

    private final ControlContext context;
    private final ClusterName clusterName;
    private final SeedDiscovery seedDiscovery;
    private final Listener listener;
    private final Map<NodeAddress, Contact> contacts = new LinkedHashMap<>();
    private final Set<NodeAddress> pendingFetches = new HashSet<>();
    private final Set<NodeAddress> misnamedSeeds = new HashSet<>();
    private boolean started;
    private boolean blank;
    private boolean seed;
    private long warningDeadlineNanos;
    private @Nullable String waitCause;

    private record Contact(Candidate candidate, long timeNanos) {}

    /** Supplies member lists, and receives the outcome of discovery. */
    interface Listener {
        /** Returns the member list to offer to the given process, or null while this node has none. */
        @Nullable
        MemberList getMemberList(long processId);

        void enterCluster(MemberList memberList);

        /** Notes that the next member list is a genesis record that this process has made. */
        void markInitiator();

        /** Returns whether a process of this data directory has made a genesis record of {@code founderCount} founders. */
        boolean isInitiator(int founderCount);

        void rejectSettings(String message);
    }

    Discovery(ControlContext context, ClusterName clusterName, Listener listener) {
        this.context = context;
        this.clusterName = clusterName;
        this.seedDiscovery =
                new SeedDiscovery(clusterName, context.localProcess().getProcessId());
        this.listener = listener;
        context.rpc().register(NodeMessages.HELLO, (_, hello, reply) -> answerHello(hello, reply));
        context.rpc()
                .register(
                        NodeMessages.DESCRIBE,
                        (sender, _, reply) -> reply.accept(new Description(
                                listener.getMemberList(sender.getStamp().processId()),
                                getCandidates(),
                                context.localProcess().getFeatureLevel())));
        context.rpc().register(NodeMessages.INVITE, (_, source, reply) -> {
            fetchMemberList(source);
            reply.accept(Empty.INSTANCE);
        });
    }

    /** Contacts the seeds until a member list arrives, which goes to the listener once. */
    void start() {
        started = true;
        blank = true;
        warningDeadlineNanos = context.getTimeNanos() + FIRST_WARNING_DELAY.toNanos();
        contactSeeds();
    }

    public boolean isBlank() {
        return blank;
    }

    /** Returns why this blank process does not join although a seed belongs to a cluster, or null. */
    public @Nullable String getWaitCause() {
        return waitCause;
    }

    /** Returns whether this process is blank, and no seed belongs to a cluster that it may be meant for. */
    boolean canCreateCluster() {
        return blank
                && !context.settings().spare()
                && seedDiscovery.getPossibleClusterIds().isEmpty();
    }

    /** Returns the silent seeds, or nothing if more seeds answer. Behind those, another {@code init} may create a cluster. */
    List<NodeAddress> listSeedsBlockingCreation() {
        List<NodeAddress> localSeeds = context.settings().seedSource().get().stream()
                .filter(context.settings().address()::equals)
                .distinct()
                .toList();
        List<List<NodeAddress>> recordsByNode = getCandidates().stream()
                .map(Candidate::address)
                .map(context.settings().addressResolver())
                .toList();
        return seedDiscovery.hasSeedMajority(localSeeds, recordsByNode)
                ? List.of()
                : seedDiscovery.listUnansweredSeeds();
    }

    /** Ends discovery with a genesis record that this process has made, for a cluster that begins at {@code featureLevel}. */
    void acceptOwnGenesis(MemberList genesis, FeatureLevel featureLevel) {
        listener.markInitiator();
        acceptMemberList(genesis, featureLevel);
    }

    /** See {@link Listener#isInitiator}. */
    boolean isInitiator(int founderCount) {
        return listener.isInitiator(founderCount);
    }

    /** Ends discovery with {@code memberList}, whose cluster is at {@code featureLevel}. */
    void acceptMemberList(MemberList memberList, FeatureLevel featureLevel) {
        if (blank) {
            context.localProcess().setFeatureLevel(featureLevel);
            blank = false;
            contacts.clear();
            waitCause = null;
            listener.enterCluster(memberList);
        }
    }

    /** Returns this process and the blank processes that it has heard from lately; nothing unless it is blank. */
    public List<Candidate> getCandidates() {
        long nowNanos = context.getTimeNanos();
        contacts.values().removeIf(contact -> nowNanos - contact.timeNanos > CANDIDATE_LIFETIME.toNanos());
        return Stream.concat(
                        Stream.ofNullable(createHello().candidate()),
                        contacts.values().stream().map(Contact::candidate))
                .toList();
    }

    private Hello createHello() {
        return new Hello(blank && !context.settings().spare() ? context.createCandidate(seed) : null, clusterName);
    }

    private void answerHello(Hello hello, Consumer<Hello> reply) {
        // A restarting member whose stamp has no cluster yet would pass for a blank process.
        if (started || context.localProcess().getClusterId() != ProcessStamp.NO_CLUSTER) {
            seed |= hello.candidate() != null;
            recordContact(hello);
            reply.accept(hello.equals(Hello.PROBE) ? hello : createHello());
        }
    }

    private void contactSeeds() {
        List<NodeAddress> seeds = context.settings().seeds();
        if (!blank || seeds.isEmpty()) {
            return;
        }
        seedDiscovery.startRound(seeds);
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
                            (stamp, hello) -> handleSeedReply(address, stamp, hello));
        }
        context.getLoop().schedule(HELLO_INTERVAL, this::contactSeeds);
    }

    private void handleSeedReply(NodeAddress address, ProcessStamp stamp, Hello hello) {
        warningDeadlineNanos = context.getTimeNanos() + FIRST_WARNING_DELAY.toNanos();
        recordContact(hello);
        if (!blank) {
            return;
        }
        seedDiscovery.recordAnswer(new SeedDiscovery.Answer(
                address, stamp.processId(), stamp.clusterId(), stamp.nodeId(), hello.clusterName()));
        if (!hello.clusterName().equals(clusterName) && misnamedSeeds.add(address)) {
            context.getLog()
                    .warn("the cluster name of seed %s is %s, but --cluster-name is %s"
                            .formatted(address, hello.clusterName(), clusterName));
        }
        String conflict = seedDiscovery.findConflict();
        if (seedDiscovery.isNameRejected()) {
            rejectSettings(Objects.requireNonNull(conflict));
        } else if (conflict != null || seedDiscovery.getPossibleClusterIds().isEmpty()) {
            setWaitCause(conflict);
        } else if (seedDiscovery.isAgreed(stamp.clusterId())) {
            fetchMemberList(address);
        }
    }

    private void setWaitCause(@Nullable String cause) {
        if (cause != null && !cause.equals(waitCause)) {
            context.getLog().warn("not joining: " + cause);
        }
        waitCause = cause;
    }

    private void recordContact(Hello hello) {
        Candidate candidate = hello.candidate();
        if (blank
                && candidate != null
                && hello.clusterName().equals(clusterName)
                && candidate.processId() != context.localProcess().getProcessId()) {
            contacts.put(candidate.address(), new Contact(candidate, context.getTimeNanos()));
        }
    }

    /** Two fetches may overlap, so that one overloaded source does not delay the process. */
    private void fetchMemberList(NodeAddress source) {
        if (blank && pendingFetches.size() < 2 && pendingFetches.add(source)) {
            context.rpc()
                    .call(
                            NodeMessages.DESCRIBE,
                            source,
                            Empty.INSTANCE,
                            CALL_TIMEOUT,
                            (_, description) -> {
                                pendingFetches.remove(source);
                                handleDescription(source, description);
                            },
                            () -> pendingFetches.remove(source));
        }
    }

    private void handleDescription(NodeAddress source, Description description) {
        MemberList memberList = description.memberList();
        if (!blank || memberList == null) {
            return;
        }

        List<Member> members = memberList.members();
        boolean founder = members.stream()
                .anyMatch(member -> member.processId() == context.localProcess().getProcessId());
        if (founder && !memberList.genesis()) {
            // Only founders have the genesis record, and without it this process could not vote.
            List<NodeAddress> seeds = context.settings().seeds();
            NodeAddress other = members.get(context.environment().random().nextInt(members.size()))
                    .address();
            if (seeds.contains(source) && !seeds.contains(other)) {
                fetchMemberList(other);
            }
        } else if (founder || checkSeedsConfirm(memberList)) {
            OldClusterCheck.findRefusal(description)
                    .ifPresentOrElse(
                            this::rejectSettings,
                            () -> acceptMemberListIfSupported(memberList, description.featureLevel()));
        }
    }

    /** Earlier releases cannot decode the state of a spare. A node that was a member before keeps its state. */
    private void acceptMemberListIfSupported(MemberList memberList, FeatureLevel featureLevel) {
        if (context.settings().spare()
                && !featureLevel.isAtLeast(FeatureLevel.LEVEL_5)
                && memberList.members().stream()
                        .noneMatch(member ->
                                member.name().equals(context.settings().name())
                                        && !member.state().isDeparted())) {
            setWaitCause("--spare needs release 0.7.0 on every member; finish the upgrade");
        } else {
            acceptMemberList(memberList, featureLevel);
        }
    }

    private void rejectSettings(String message) {
        blank = false;
        listener.rejectSettings(message);
    }

    private boolean checkSeedsConfirm(MemberList memberList) {
        if (!seedDiscovery.isAgreed(memberList.cluster().clusterId())) {
            return false;
        }
        boolean confirmed =
                seedDiscovery.isConfirmed(memberList, context.settings().addressResolver());
        if (!confirmed) {
            setWaitCause(seedDiscovery.describeMissingConfirmation());
        }
        return confirmed;
    }
}
