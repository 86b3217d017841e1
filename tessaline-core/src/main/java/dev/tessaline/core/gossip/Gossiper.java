package dev.tessaline.core.gossip;

import dev.tessaline.core.gossip.GossipMessages.BucketHashes;
import dev.tessaline.core.gossip.GossipMessages.Deltas;
import dev.tessaline.core.gossip.GossipMessages.Digests;
import dev.tessaline.core.gossip.GossipMessages.Receipt;
import dev.tessaline.core.gossip.GossipMessages.ReceiptRequest;
import dev.tessaline.core.gossip.GossipMessages.Request;
import dev.tessaline.core.gossip.GossipMessages.RootHash;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs gossip rounds and is the only writer of the {@link GossipTable}. Confined to the control loop.
 *
 * <p>A round goes to a member drawn uniformly, DOWN or not, so the two sides of a healed partition meet within about
 * one idle interval. Rounds are frequent while this node is learning or passing on news. A hash mismatch alone is not
 * news: a peer that cannot receive would otherwise keep the whole cluster active.
 *
 * <p>Only this process writes its entry, with two exceptions: any peer can tell it that it has departed,
 * or that healing has excluded it.
 */
public final class Gossiper {
    private static final int MAX_PEER_DRAWS = 16;
    private static final int CHANGE_PUSH_COUNT = 3;
    private static final int STOP_PUSH_COUNT = 64;

    private final GossipSettings settings;
    private final Environment environment;
    private final Transport transport;
    private final GossipTable table;
    private final ClusterView view;
    private final GossipListener listener;
    private final NodeId localId;
    private final Metrics.Counter sentBytes;
    private final Metrics.Counter roundCount;
    private final List<Runnable> confirmationCallbacks = new ArrayList<>();
    private Supplier<List<NodeAddress>> seedSource = List::of;
    private Cancellable roundTimer = () -> {};
    private int remainingActiveRounds;
    private long successiveActiveRounds;
    private boolean withholding;

    public Gossiper(
            GossipSettings settings,
            Environment environment,
            Transport transport,
            GossipTable table,
            ClusterView view,
            GossipListener listener,
            NodeId localId) {
        this.settings = settings;
        this.environment = environment;
        this.transport = transport;
        this.table = table;
        this.view = view;
        this.listener = listener;
        this.localId = localId;
        this.sentBytes = environment.metrics().registerCounter("gossip_sent_bytes", "Gossip payload sent");
        this.roundCount = environment.metrics().registerCounter("gossip_rounds", "Gossip rounds started");
    }

    /**
     * Makes this process ask peers for their copy of the local entry, in place of any exchange, until one shows that the local entry
     * replaces nothing later. It must precede {@link #start}.
     */
    public void withholdLocalEntry() {
        withholding = true;
    }

    /** Publishes {@code local} and starts sending and answering. Seeds need not be members' addresses. */
    public void start(Member local, Supplier<List<NodeAddress>> seedSource, MessageDispatcher dispatcher) {
        this.seedSource = seedSource;
        Reconciler reconciler = new Reconciler(table, environment.random());
        dispatcher.register(RootHash.TYPE, RootHash::decode, createHandler(reconciler::answerRootHash));
        dispatcher.register(BucketHashes.TYPE, BucketHashes::decode, createHandler(reconciler::answerBucketHashes));
        dispatcher.register(Digests.TYPE, Digests::decode, createHandler(reconciler::answerDigests));
        BiConsumer<Sender, Request> requestHandler = createHandler(reconciler::answerRequest);
        dispatcher.register(
                Request.TYPE,
                Request::decode,
                (sender, request) -> requestHandler.accept(sender, omitWithheldEntry(request)));
        dispatcher.register(Deltas.TYPE, Deltas::decode, this::applyDeltas);
        dispatcher.register(ReceiptRequest.TYPE, (sender, _) -> sendReceipt(sender));
        dispatcher.register(Receipt.TYPE, Receipt::decode, (_, receipt) -> handleReceipt(receipt));
        scheduleRound(Duration.ofNanos(
                environment.random().nextLong(settings.idleInterval().toNanos())));
        GossipEntry stored = table.findEntry(localId);
        if (stored != null && !stored.member().state().isDeparted() && isSuperseded(local, stored.member())) {
            throw new IllegalArgumentException("generation must exceed %d, which an earlier process used, got %d"
                    .formatted(stored.member().generation(), local.generation()));
        }
        // A joiner's entry is in its stored table already, and is news all the same.
        mergeEntry(GossipEntry.of(local));
        pushEntryToPeers(localId, CHANGE_PUSH_COUNT);
        activateRounds();
        contactSeed();
    }

    /** Publishes a newer version of the local member, or the exclusion of another. The member keeps its report. */
    public void publishMember(Member member) {
        GossipEntry current = table.getEntry(member.id());
        publishEntry(GossipEntry.of(member).withReport(current.reportVersion(), current.report()));
    }

    /** Publishes the removal of another member, and tells that member directly. */
    public void publishRemoval(Member removed) {
        publishEntry(GossipEntry.of(removed));
        pushEntry(removed.id(), removed);
    }

    /** Publishes {@code report}, with the present slot report, unless that changes nothing. */
    public void publishReport(LivenessReport report) {
        replaceReport(report.withSlotReport(table.getEntry(localId).report().slotReport()));
    }

    /** Publishes {@code slotReport} unless it equals the present one. */
    public void publishSlotReport(SlotReport slotReport) {
        LivenessReport current = table.getEntry(localId).report();
        SlotReport previous = current.slotReport();
        replaceReport(current.withSlotReport(slotReport));
        if (previous != null && slotReport.share() < previous.share()) {
            // A node that hears nobody completes no exchange, but its peers may still hear it.
            pushEntryToPeers(localId, CHANGE_PUSH_COUNT, _ -> true);
        }
    }

    private void replaceReport(LivenessReport report) {
        GossipEntry current = table.getEntry(localId);
        if (!report.equals(current.report())) {
            mergeEntry(current.withReport(current.reportVersion() + 1, report));
        }
    }

    /** Sends the local entry to many peers at once, because this process will not run another round. */
    public void broadcastLocalEntry() {
        pushEntryToPeers(localId, STOP_PUSH_COUNT);
    }

    /** Runs {@code callback} once a peer has the present version of the local member on disk. */
    public void confirmLocalMember(Runnable callback) {
        confirmationCallbacks.add(callback);
        activateRounds();
    }

    private void publishEntry(GossipEntry entry) {
        if (mergeEntry(entry)) {
            pushEntryToPeers(entry.member().id(), CHANGE_PUSH_COUNT);
        }
    }

    private boolean mergeEntry(GossipEntry entry) {
        GossipEntry previous = table.findEntry(entry.member().id());
        boolean changed = table.merge(entry);
        if (changed) {
            activateRounds();
            listener.onEntryChanged(previous, entry);
        }
        return changed;
    }

    private <M> BiConsumer<Sender, M> createHandler(Function<M, List<Message>> computeReplies) {
        return (sender, message) -> {
            listener.onContact();
            reportReusedGeneration(sender);
            // A Request is answered all the same, since its sender may withhold its own entry too.
            if (withholding && !(message instanceof Request)) {
                requestPeerCopy(request -> sender.reply(new CountedMessage(request, sentBytes)));
                return;
            }
            for (Message reply : computeReplies.apply(message)) {
                sender.reply(new CountedMessage(reply, sentBytes));
                if (reply instanceof Deltas) {
                    activateRounds();
                }
            }
        };
    }

    private Request omitWithheldEntry(Request request) {
        return withholding
                ? new Request(request.digests().stream()
                        .filter(digest -> !digest.id().equals(localId))
                        .toList())
                : request;
    }

    /** A peer that has no copy ignores the request, but says so in its receipt. */
    private void requestPeerCopy(Consumer<Message> sender) {
        sender.accept(new Request(List.of(Digest.createUnknown(localId))));
        sender.accept(new ReceiptRequest());
    }

    private void releaseLocalEntry() {
        if (withholding) {
            withholding = false;
            pushEntryToPeers(localId, CHANGE_PUSH_COUNT);
            activateRounds();
        }
    }

    /** The entries of two processes with one generation may have equal digests, so that no delta reveals the conflict. */
    private void reportReusedGeneration(Sender sender) {
        ProcessStamp stamp = sender.getStamp();
        GossipEntry held = table.findEntry(stamp.nodeId());
        if (held != null
                && held.member().generation() == stamp.generation()
                && held.member().processId() != stamp.processId()) {
            sender.reply(new CountedMessage(Deltas.of(held), sentBytes));
        }
    }

    private void applyDeltas(Sender sender, Deltas message) {
        listener.onContact();
        for (Delta delta : message.deltas()) {
            NodeId id = delta.digest().id();
            GossipEntry entry = delta.applyTo(table.findEntry(id));
            if (entry != null && id.equals(localId)) {
                handleLocalEntry(entry);
            } else if (entry != null) {
                handlePeerEntry(sender.getNodeId(), entry);
            }
        }
    }

    /** A process that reuses a generation is told so, and is refused until it raises it, even if its digest is newer. */
    private void handlePeerEntry(NodeId senderId, GossipEntry entry) {
        Member member = entry.member();
        GossipEntry held = table.findEntry(member.id());
        if (held != null
                && !member.state().isDeparted()
                && member.generation() == held.member().generation()
                && isSuperseded(member, held.member())) {
            pushEntry(member.id(), member);
            if (senderId.equals(member.id())) {
                return;
            }
        }
        if (held != null && member.isRollbackOf(held.member())) {
            // The merge keeps the tables ordered by generation. The member publishes the later state again.
            pushEntry(member.id(), member);
        }
        mergeEntry(entry);
    }

    private void handleLocalEntry(GossipEntry peerCopy) {
        if (peerCopy.member().state().isDeparted()) {
            mergeEntry(peerCopy);
        }
        if (withholding && !table.getEntry(localId).member().state().isDeparted()) {
            listener.onPeerCopy(peerCopy.member());
        }
        Member local = table.getEntry(localId).member();
        boolean excluded =
                !local.state().isDeparted() && peerCopy.member().getExclusionEpoch() > local.getExclusionEpoch();
        if (excluded || local.isRollbackOf(peerCopy.member())) {
            publishMember(local.withPlacementOf(peerCopy.member()));
        }
        if (!local.state().isDeparted() && isSuperseded(local, peerCopy.member())) {
            listener.onSuperseded(peerCopy.member().generation());
        } else {
            releaseLocalEntry();
        }
    }

    private void sendReceipt(Sender sender) {
        if (listener.isSaved(sender.getNodeId())) {
            sender.reply(new CountedMessage(new Receipt(table.getDigest(sender.getNodeId())), sentBytes));
        }
    }

    private void handleReceipt(Receipt receipt) {
        if (receipt.digest().equals(Digest.createUnknown(localId))) {
            releaseLocalEntry();
        }
        if (receipt.digest().hasSameMember(table.getDigest(localId))) {
            List<Runnable> callbacks = List.copyOf(confirmationCallbacks);
            confirmationCallbacks.clear();
            callbacks.forEach(Runnable::run);
        }
    }

    private static boolean isSuperseded(Member local, Member other) {
        return other.processId() != local.processId() && other.generation() >= local.generation();
    }

    private void activateRounds() {
        if (remainingActiveRounds == 0 && settings.activeRoundCount() > 0) {
            // The short delay lets the other datagrams of the same exchange arrive first.
            scheduleRound(settings.activeInterval().dividedBy(4));
        }
        remainingActiveRounds = settings.activeRoundCount();
    }

    private void scheduleRound(Duration delay) {
        roundTimer.cancel();
        roundTimer = environment.loop().schedule(delay, this::runRound);
    }

    /** While news keeps coming, all nodes are active and pull as well as push, so half the rate is as fast. */
    private Duration chooseRoundInterval() {
        if (remainingActiveRounds == 0) {
            return settings.idleInterval();
        }
        return settings.activeInterval().multipliedBy(successiveActiveRounds > settings.activeRoundCount() ? 2 : 1);
    }

    private void runRound() {
        remainingActiveRounds = Math.max(0, remainingActiveRounds - 1);
        successiveActiveRounds = remainingActiveRounds > 0 ? successiveActiveRounds + 1 : 0;
        scheduleRound(chooseRoundInterval());
        roundCount.increment();
        // Each seed gets about one extra exchange per round of the whole cluster, unless nodes have lost all contact.
        if (!contactPeers()
                || environment.random().nextInt(view.getMembers().size())
                        < seedSource.get().size()) {
            contactSeed();
        }
    }

    /** Opens an exchange with an UP peer and with the first DOWN one drawn. Returns whether it found the former. */
    private boolean contactPeers() {
        List<Member> members = view.getMembers();
        boolean triedDownPeer = false;
        for (int draw = 0; draw < MAX_PEER_DRAWS; draw++) {
            Member peer = members.get(environment.random().nextInt(members.size()));
            if (isPeer(peer) && view.isUp(peer.id())) {
                openExchange(peer.address());
                return true;
            } else if (isPeer(peer) && !triedDownPeer) {
                openExchange(peer.address());
                triedDownPeer = true;
            }
        }
        return false;
    }

    /** Seeds are the only way for members to meet again after all their addresses have changed. */
    private void contactSeed() {
        List<NodeAddress> seeds = seedSource.get();
        if (!seeds.isEmpty()) {
            openExchange(seeds.get(environment.random().nextInt(seeds.size())));
        }
    }

    private void openExchange(NodeAddress peer) {
        if (withholding) {
            requestPeerCopy(request -> send(peer, request));
            return;
        }
        send(peer, new RootHash(table.getRootHash()));
        if (!confirmationCallbacks.isEmpty()) {
            send(peer, new ReceiptRequest());
        }
    }

    private void pushEntryToPeers(NodeId id, int peerCount) {
        pushEntryToPeers(id, peerCount, view::isUp);
    }

    private void pushEntryToPeers(NodeId id, int peerCount, Predicate<NodeId> filter) {
        List<Member> peers = new ArrayList<>(view.getMembers());
        Collections.shuffle(peers, environment.random());
        peers.stream()
                .filter(peer -> isPeer(peer) && filter.test(peer.id()))
                .limit(peerCount)
                .forEach(peer -> pushEntry(id, peer));
    }

    private void pushEntry(NodeId id, Member peer) {
        if (!withholding || !id.equals(localId)) {
            send(peer.address(), Deltas.of(table.getEntry(id)));
        }
    }

    private boolean isPeer(Member member) {
        return !member.state().isDeparted() && !member.id().equals(localId);
    }

    private void send(NodeAddress peer, Message message) {
        transport.send(Lane.DATAGRAM, peer, new CountedMessage(message, sentBytes));
    }
}
