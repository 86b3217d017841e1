package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientLibrary;
import dev.tessaline.server.resp.slots.SlotView.LocalState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that has sent {@code CLIENT MAINT_NOTIFICATIONS ON} of the slots that leave this node, with the push
 * message {@code SMIGRATED}. It reaches an idle client too, and replaces no reply. Confined to the connection's loop.
 */
public final class MapSubscription {
    private static final Reply MESSAGE_TYPE = Reply.ofText("SMIGRATED");

    /** JavaScript represents integers up to this one exactly. */
    private static final long MAX_MESSAGE_ID = (1L << 53) - 1;

    /** How long a client gets to connect to a new node after the first message that names it. */
    private static final long CONNECT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    private final SlotHints hints;
    private final Redirector redirector;

    /** The slots that the client sends to this node, as far as the node knows. Null before its first map. */
    private @Nullable BitSet knownSlots;

    /** The map at the last call that withheld no message. */
    private @Nullable SlotMap knownMap;

    public MapSubscription(Redirector redirector) {
        this.hints = redirector.getHints();
        this.redirector = redirector;
    }

    /** Returns the message that is due, or null. The caller must send it. */
    public @Nullable Reply pollMessage(long nowNanos) {
        SlotView view = hints.findView();
        BitSet previousSlots = knownSlots;
        if (view == null) {
            return null;
        }
        if (previousSlots != null
                && (!view.isSettled(nowNanos)
                        || redirector.mustKeepMap(view, nowNanos)
                        || redirector.hasWatch()
                        || mustAwaitFirstSender(view, nowNanos))) {
            // The client learns of gained slots from the nodes that have lost them.
            knownSlots = unite(previousSlots, view.localSlots());
            return null;
        }
        knownSlots = view.localSlots();
        knownMap = view.map();
        if (previousSlots == null || previousSlots.equals(knownSlots)) {
            return null;
        }
        // The client must keep none at a node without slots, including those that the node had between two calls.
        BitSet formerSlots = view.localSlots().isEmpty() ? unite(previousSlots, view.recentSlots()) : previousSlots;
        Map<NodeAddress, StringJoiner> rangesByTarget = new LinkedHashMap<>();
        for (SlotMap.Run run : view.map().getRuns()) {
            BitSet slots = formerSlots.get(run.firstSlot(), run.lastSlot() + 1);
            if (view.hasTarget(run.firstSlot()) && !slots.isEmpty()) {
                addRanges(
                        rangesByTarget.computeIfAbsent(run.node().address(), _ -> new StringJoiner(",")),
                        slots,
                        run.firstSlot());
            }
        }
        // node-redis cannot parse the endpoint of an IPv6 address.
        rangesByTarget.keySet().removeIf(target -> target.host().contains(":"));
        return rangesByTarget.isEmpty() ? null : createMessage(view, rangesByTarget);
    }

    /**
     * Returns whether a peer should name a new node first. node-redis drops a message, and emits an error, if it is still
     * connecting to the target because of another one. The first sender is the node that has lost the lowest slot to a new node.
     */
    private boolean mustAwaitFirstSender(SlotView view, long nowNanos) {
        SlotMap previousMap = knownMap;
        if (previousMap == null
                || previousMap.equals(view.map())
                || redirector.getLibrary() != ClientLibrary.NODE_REDIS
                || view.localState() != LocalState.NORMAL
                || view.isSettled(nowNanos - CONNECT_DELAY_NANOS)) {
            return false;
        }
        Set<NodeId> previousIds =
                previousMap.getRuns().stream().map(run -> run.node().id()).collect(Collectors.toSet());
        return view.map().getRuns().stream()
                .filter(run -> !previousIds.contains(run.node().id()))
                .findFirst()
                .map(run -> !previousMap.getNode(run.firstSlot()).address().equals(hints.getLocalAddress()))
                .orElse(false);
    }

    private static BitSet unite(BitSet first, BitSet second) {
        BitSet union = (BitSet) first.clone();
        union.or(second);
        return union;
    }

    private static void addRanges(StringJoiner ranges, BitSet slots, int offset) {
        for (int first = slots.nextSetBit(0); first >= 0; first = slots.nextSetBit(slots.nextClearBit(first))) {
            ranges.add((offset + first) + "-" + (offset + slots.nextClearBit(first) - 1));
        }
    }

    /** A library handles each id once, so the id is equal on all its connections to this node, and differs between nodes. */
    private Reply createMessage(SlotView view, Map<NodeAddress, StringJoiner> rangesByTarget) {
        String source = view.formatEndpoint(hints.getLocalAddress());
        List<Reply> moves = new ArrayList<>();
        rangesByTarget.forEach((target, ranges) -> moves.add(Reply.ofArray(
                Reply.ofText(source), Reply.ofText(view.formatEndpoint(target)), Reply.ofText(ranges.toString()))));
        long id = (((long) source.hashCode() << 21) ^ view.localChangeNanos()) & MAX_MESSAGE_ID;
        return new Reply.Aggregate(
                Reply.AggregateType.PUSH, List.of(MESSAGE_TYPE, Reply.ofInteger(id), Reply.ofArray(moves)));
    }
}
