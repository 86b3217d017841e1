package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipEntry;
import dev.tessaline.core.gossip.GossipListener;
import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.gossip.Gossiper;
import dev.tessaline.core.gossip.LivenessReport;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.MembershipControl;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the cluster, kept current by gossip and failure detection.
 *
 * <p>The control loop calls every method except the {@link ClusterView} getters, which read an immutable snapshot. Before
 * {@link #start} the view is the stored member table with every member UP. Changes that arrive together are published
 * as one snapshot, and heartbeats never touch the token map.
 */
public final class MembershipService implements ClusterView, MembershipControl {

    private final MembershipSettings settings;
    private final Environment environment;
    private final Transport transport;
    private final MessageDispatcher dispatcher;
    private final MemberStore store;
    private final AnnouncedStops announcedStops;
    private final GossipTable table = new GossipTable();
    private final SlotReportTable slotReports = new SlotReportTable();
    private final ViewReporter reporter;
    private final CoalescingTimer publicationTimer;
    private final List<Runnable> listeners = new ArrayList<>();
    private final Map<NodeId, Member> unpublishedMembers = new TreeMap<>();
    private final List<Member> savingLocalMembers = new ArrayList<>();
    private volatile ViewSnapshot view = new ViewSnapshot(MemberTable.EMPTY, TokenMap.EMPTY, Verdicts.ALL_UP);
    private LongConsumer supersededListener = _ -> {};
    private @Nullable Protocols protocols;
    private @Nullable Member comparedMember;
    private BiPredicate<Member, Member> isLater = (_, _) -> false;

    /** The parts that exist once the local member is known. */
    private record Protocols(NodeId localId, Gossiper gossiper, FailureDetector detector, LivenessTracker liveness) {}

    public MembershipService(
            MembershipSettings settings,
            Environment environment,
            Transport transport,
            MessageDispatcher dispatcher,
            MetadataStore metadata) {
        this.settings = settings;
        this.environment = environment;
        this.transport = transport;
        this.dispatcher = dispatcher;
        this.store = new MemberStore(environment.loop(), metadata);
        this.announcedStops = new AnnouncedStops(metadata);
        this.reporter = new ViewReporter(environment, () -> view);
        this.publicationTimer = new CoalescingTimer(environment, this::publishView);
        loadStoredMembers();
    }

    private void loadStoredMembers() {
        List<Member> members = store.loadMembers().stream()
                .map(settings.memberInterner())
                .filter(table::restoreMember)
                .toList();
        view = new ViewSnapshot(
                view.members().withMembers(members),
                settings.tokenMapUpdater().apply(view.tokenMap(), members),
                Verdicts.ALL_UP);
    }

    /** Adds {@code members} to the stored table, which the constructor and {@link #start} load. */
    public static void addMembers(MetadataBatch batch, Collection<Member> members) {
        MemberStore.addMembers(batch, members);
    }

    /**
     * Starts gossip and heartbeats as {@code local}. Its generation must be durable, and above that of any other
     * process of this node in the stored table. If the table shows the node as departed, it stays so.
     */
    public void start(Member local, Supplier<List<NodeAddress>> seedSource) {
        loadStoredMembers();
        FailureDetector detector = new FailureDetector(settings.liveness(), environment, transport, table);
        Gossiper gossiper =
                new Gossiper(settings.gossip(), environment, transport, table, this, new TableListener(), local.id());
        protocols = new Protocols(
                local.id(),
                gossiper,
                detector,
                new LivenessTracker(settings.liveness(), environment, table, detector, local.id()));
        dispatcher.register(Heartbeat.TYPE, Heartbeat::decode, detector::handleHeartbeat);
        reporter.reportTokenMap(view.tokenMap());
        if (comparedMember != null) {
            gossiper.withholdLocalEntry();
        }
        gossiper.start(local, seedSource, dispatcher);
        publishView();
        // A random phase keeps nodes that start together from sending their heartbeats together.
        long phaseNanos =
                environment.random().nextLong(detector.getTickInterval().toNanos());
        environment.loop().schedule(Duration.ofNanos(phaseNanos), this::runTick);
    }

    /**
     * Sets the listener that is told, possibly repeatedly, when gossip holds a generation of this node from another
     * process that is not below the local one. Peers ignore this process until {@link #raiseGeneration} exceeds it.
     */
    public void setSupersededListener(LongConsumer listener) {
        supersededListener = listener;
    }

    /**
     * Keeps the local member out of gossip until a peer has shown its own copy. If that copy {@code isLater} than {@code stored}, the local
     * member takes its state and tokens. It must precede {@link #start}.
     */
    public void withholdLocalMember(Member stored, BiPredicate<Member, Member> isLater) {
        this.comparedMember = stored;
        this.isLater = isLater;
    }

    /** Stores the announced stops of other nodes while {@code isFormatActive} holds. */
    public void storeAnnouncedStops(BooleanSupplier isFormatActive) {
        announcedStops.enableWhile(isFormatActive);
    }

    /** Publishes the local member again under a higher {@code generation}, which must be durable. */
    public void raiseGeneration(long generation) {
        Member local = getLocalEntry().member();
        getProtocols().gossiper().publishMember(local.withProcess(local.address(), generation, local.processId()));
        publishView();
    }

    /** Makes peers regard this process as DOWN at once and for good. The datagrams are sent before this returns. */
    public void announceStop() {
        if (protocols != null) {
            Gossiper gossiper = protocols.gossiper();
            gossiper.publishReport(new LivenessReport(getLocalEntry().report().incarnation(), true, List.of()));
            gossiper.broadcastLocalEntry();
        }
    }

    /** Runs {@code callback} once a peer has saved this node's present state, so that the state outlives this process. */
    public void confirmLocalState(Runnable callback) {
        getProtocols().gossiper().confirmLocalMember(callback);
    }

    @Override
    public void publishState(NodeState state, Completion onDurable) {
        publishDurably(getProtocols().localId(), state, getProtocols().gossiper()::publishMember, onDurable);
    }

    @Override
    public boolean isPublishing() {
        return !savingLocalMembers.isEmpty();
    }

    /** Returns whether the departure of the local node is being saved. No later change can undo it. */
    public boolean isPublishingDeparture() {
        return savingLocalMembers.stream().anyMatch(member -> member.state().isDeparted());
    }

    /** Publishes the permanent removal of another node. */
    public void publishRemoval(NodeId id, Completion onDurable) {
        publishDurably(id, NodeState.REMOVED, getProtocols().gossiper()::publishRemoval, onDurable);
    }

    /** Publishes the removal of another node if it still meets {@code condition} by the time that this is durable. */
    public void publishRemovalIf(NodeId id, Predicate<Member> condition, Completion onDurable) {
        saveAndPublish(
                id,
                member -> condition.test(member) ? member.withState(NodeState.REMOVED) : member,
                member -> {
                    if (member.state().isDeparted()) {
                        getProtocols().gossiper().publishRemoval(member);
                    } else {
                        store.saveLater(member);
                    }
                },
                onDurable);
    }

    /** Publishes another member as OUT, unless it has lost its tokens by the time that this is durable. */
    public void publishExclusion(NodeId id, int nowMinute, Completion onDurable) {
        saveAndPublish(
                id,
                member -> member.isActive() ? member.exclude(nowMinute) : member,
                getProtocols().gossiper()::publishMember,
                onDurable);
    }

    /** Publishes new tokens of the local node, which must not have departed, once they are durable. */
    public void publishTokens(NodeTokens tokens, Completion onDurable) {
        publishChange(member -> member.withTokens(tokens), onDurable);
    }

    /** Publishes the next version of the local member that {@code change} returns, once it is durable. The node must not have departed. */
    public void publishChange(UnaryOperator<Member> change, Completion onDurable) {
        saveAndPublish(getProtocols().localId(), change, getProtocols().gossiper()::publishMember, onDurable);
    }

    private void publishDurably(NodeId id, NodeState state, Consumer<Member> publisher, Completion onDurable) {
        Member member = table.getEntry(id).member();
        if (member.state().isDeparted()) {
            onDurable.onComplete(
                    state.isDeparted()
                            ? null
                            : new IllegalStateException("member %s is %s and cannot become %s"
                                    .formatted(member.name(), member.state(), state)));
            return;
        }
        saveAndPublish(id, current -> current.withState(state), publisher, onDurable);
    }

    private void saveAndPublish(
            NodeId id, UnaryOperator<Member> change, Consumer<Member> publisher, Completion onDurable) {
        Member changed = change.apply(table.getEntry(id).member());
        if (id.equals(getProtocols().localId())) {
            savingLocalMembers.add(changed);
        }
        store.saveNow(List.of(changed), failure -> {
            savingLocalMembers.remove(changed);
            Member current = table.getEntry(id).member();
            if (failure == null && !current.state().isDeparted()) {
                publisher.accept(change.apply(current));
                publishView();
            } else {
                store.saveLater(current);
            }
            onDurable.onComplete(failure);
        });
    }

    @Override
    public TokenMap getTokenMap() {
        return view.tokenMap();
    }

    @Override
    public @Nullable Member getMember(NodeId id) {
        return view.members().findMember(id);
    }

    @Override
    public List<Member> getMembers() {
        return view.members().getMembers();
    }

    @Override
    public boolean isUp(NodeId id) {
        return view.isUp(id);
    }

    /** Returns whether this node hears nobody, which makes all other members DOWN in its view. */
    public boolean isIsolated() {
        return view.verdicts().isolated();
    }

    /** Returns whether the latest known process of {@code id} has announced its stop. */
    public boolean hasAnnouncedStop(NodeId id) {
        GossipEntry entry = table.findEntry(id);
        return entry != null && (entry.report().stopped() || announcedStops.contains(entry.member()));
    }

    /** See {@link SlotReports#isReportedDown}. */
    public boolean isReportedDown(NodeId id) {
        return !view.isPresent(id) || view.verdicts().downIds().contains(id);
    }

    @Override
    public @Nullable SlotReport findSlotReport(NodeId id) {
        return slotReports.findReport(id);
    }

    /** Publishes {@code report} for the local process. */
    public void publishSlotReport(SlotReport report) {
        getProtocols().gossiper().publishSlotReport(report);
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    private void runTick() {
        if (getLocalEntry().report().stopped()) {
            return;
        }
        Protocols running = getProtocols();
        environment.loop().schedule(running.detector().getTickInterval(), this::runTick);
        running.gossiper().publishReport(running.liveness().runTick(view.members()));
        if (running.liveness().refreshObservations()) {
            publicationTimer.requestRun();
        }
    }

    private void publishView() {
        ViewSnapshot previous = view;
        List<Member> changedMembers = List.copyOf(unpublishedMembers.values());
        unpublishedMembers.clear();
        MemberTable members = previous.members();
        TokenMap tokenMap = previous.tokenMap();
        if (!changedMembers.isEmpty()) {
            members = members.withMembers(changedMembers);
            tokenMap = settings.tokenMapUpdater().apply(tokenMap, changedMembers);
        }
        Verdicts verdicts = getProtocols().liveness().computeVerdicts(members, previous.verdicts());
        if (!changedMembers.isEmpty() || !verdicts.equals(previous.verdicts())) {
            view = new ViewSnapshot(members, tokenMap, verdicts);
            reporter.reportChanges(previous, view, changedMembers);
            List.copyOf(listeners).forEach(Runnable::run);
        }
    }

    private GossipEntry getLocalEntry() {
        return table.getEntry(getProtocols().localId());
    }

    private Protocols getProtocols() {
        return Objects.requireNonNull(protocols, "start must be called first");
    }

    private final class TableListener implements GossipListener {
        @Override
        public void onEntryChanged(@Nullable GossipEntry previous, GossipEntry current) {
            if (previous == null || !previous.member().equals(current.member())) {
                unpublishedMembers.put(
                        current.member().id(), settings.memberInterner().apply(current.member()));
                store.saveLater(current.member());
            }
            slotReports.recordEntry(current);
            announcedStops.recordEntry(current);
            getProtocols().liveness().recordChange(previous, current);
            publicationTimer.requestRun();
        }

        @Override
        public void onSuperseded(long generation) {
            supersededListener.accept(generation);
        }

        @Override
        public void onPeerCopy(Member peerCopy) {
            if (comparedMember != null && isLater.test(peerCopy, comparedMember)) {
                comparedMember = peerCopy;
                getProtocols().gossiper().publishMember(getLocalEntry().member().withPlacementOf(peerCopy));
                publishView();
            }
        }

        @Override
        public void onContact() {
            getProtocols().detector().recordContact();
        }

        @Override
        public boolean isSaved(NodeId id) {
            return store.isSaved(id);
        }
    }
}
