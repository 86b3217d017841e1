package dev.tessaline.bench.resp;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of CLUSTER SLOTS. Immutable. */
final class SlotMap {
    static final SlotMap EMPTY = new SlotMap(Collections.nCopies(KeyTokens.SLOT_COUNT, List.of()));

    private final List<List<NodeAddress>> nodesBySlot;

    private SlotMap(List<List<NodeAddress>> nodesBySlot) {
        this.nodesBySlot = nodesBySlot;
    }

    /** Parses a reply of the form {@code [[first slot, last slot, [host, port, ...]...]...]}. */
    static SlotMap parse(RespReply reply) {
        List<List<NodeAddress>> nodesBySlot = new ArrayList<>(EMPTY.nodesBySlot);
        for (RespReply range : getElements(reply)) {
            List<RespReply> fields = getElements(range);
            List<NodeAddress> nodes =
                    fields.stream().skip(2).map(SlotMap::parseAddress).toList();
            Collections.fill(nodesBySlot.subList(getInt(fields.get(0)), getInt(fields.get(1)) + 1), nodes);
        }
        return new SlotMap(nodesBySlot);
    }

    /** Returns the nodes of a slot, the preferred one first. */
    List<NodeAddress> getNodes(int slot) {
        return nodesBySlot.get(slot);
    }

    /** Returns every node, with repetitions. */
    Stream<NodeAddress> streamNodes() {
        return nodesBySlot.stream().flatMap(List::stream);
    }

    /** Returns the one of {@code hosts} whose client port or cluster port is {@code endpoint}, or null. */
    static @Nullable NodeAddress findListedHost(List<NodeAddress> hosts, NodeAddress endpoint) {
        return hosts.stream()
                .filter(host -> host.equals(endpoint)
                        || (host.host().equals(endpoint.host()) && host.getClusterPort() == endpoint.port()))
                .findFirst()
                .orElse(null);
    }

    private static NodeAddress parseAddress(RespReply node) {
        List<RespReply> fields = getElements(node);
        byte[] host = Objects.requireNonNull(
                castReply(fields.get(0), RespReply.Bulk.class).bytes());
        return new NodeAddress(new String(host, StandardCharsets.UTF_8).intern(), getInt(fields.get(1)));
    }

    private static List<RespReply> getElements(RespReply reply) {
        return castReply(reply, RespReply.Array.class).elements();
    }

    private static int getInt(RespReply reply) {
        return Math.toIntExact(castReply(reply, RespReply.Count.class).value());
    }

    private static <T extends RespReply> T castReply(RespReply reply, Class<T> expectedType) {
        if (!expectedType.isInstance(reply)) {
            throw new IllegalArgumentException(
                    "expected %s in the reply to CLUSTER SLOTS, got %s".formatted(expectedType.getSimpleName(), reply));
        }
        return expectedType.cast(reply);
    }
}
