package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One slot map as the replies of CLUSTER SLOTS, SHARDS, NODES and INFO, each encoded once. Confined to the control loop. */
public final class ClusterTopology {
    /** Redis node ids have 40 hexadecimal digits, and ours have 16. */
    private static final String NODE_ID_PADDING = "0".repeat(24);

    private static final String REPLICA_ID_PADDING = "1".repeat(24);

    private final SlotMap slotMap;
    private final List<Member> availableMembers;
    private final Member local;
    private final AdvertisedPorts ports;
    private final Map<String, Reply> encodedReplies = new HashMap<>();

    ClusterTopology(SlotMap slotMap, List<Member> availableMembers, Member local, AdvertisedPorts ports) {
        this.ports = ports;
        this.slotMap = slotMap;
        this.availableMembers = availableMembers;
        this.local = local;
    }

    AdvertisedPorts getPorts() {
        return ports;
    }

    public Reply getLocalId() {
        return Reply.ofText(formatId(local));
    }

    public Reply getSlots() {
        return encodeOnce("slots", () -> {
            Set<NodeId> describedNodes = new HashSet<>();
            List<Reply> runs = new ArrayList<>();
            slotMap.getRuns()
                    .forEach(run -> runs.add(
                            describeRun(run, describedNodes.add(run.node().id()))));
            return Reply.ofArray(runs);
        });
    }

    public Reply getShards() {
        return encodeOnce(
                "shards",
                () -> Reply.ofArray(
                        groupRuns().values().stream().map(this::describeShard).toList()));
    }

    /**
     * Also lists the nodes without slots, so that Lettuce does not close their connections while commands are unanswered. Clients
     * require a line flagged {@code myself}, even from a node that is stopping.
     */
    public Reply getNodes() {
        return encodeOnce("nodes", () -> {
            Map<NodeId, List<SlotMap.Run>> runsByNode = groupRuns();
            StringBuilder text =
                    new StringBuilder(availableMembers.contains(local) ? "" : describeNode(local, List.of()));
            availableMembers.forEach(
                    member -> text.append(describeNode(member, runsByNode.getOrDefault(member.id(), List.of()))));
            if (ports == AdvertisedPorts.TRANSITION) {
                availableMembers.forEach(member -> text.append(describeClientPort(member)));
            }
            return Reply.ofVerbatim(text.toString());
        });
    }

    /** The state is always {@code ok}: some clients refuse all commands otherwise, although most keys are available. */
    public Reply getInfo() {
        return Reply.ofVerbatim(String.join(
                "\r\n",
                "cluster_state:ok",
                "cluster_slots_assigned:" + KeyTokens.SLOT_COUNT,
                "cluster_slots_ok:" + KeyTokens.SLOT_COUNT,
                "cluster_slots_pfail:0",
                "cluster_slots_fail:0",
                "cluster_known_nodes:" + availableMembers.size(),
                "cluster_size:" + groupRuns().size(),
                "cluster_current_epoch:0",
                "cluster_my_epoch:0",
                ""));
    }

    private Reply encodeOnce(String name, Supplier<Reply> builder) {
        return encodedReplies.computeIfAbsent(name, _ -> ReplyEncoder.encodeInAdvance(builder.get()));
    }

    private Map<NodeId, List<SlotMap.Run>> groupRuns() {
        return slotMap.getRuns().stream()
                .collect(Collectors.groupingBy(run -> run.node().id(), TreeMap::new, Collectors.toList()));
    }

    /**
     * A node's first run lists its plain port as a replica. phpredis 5 crashes if {@code MOVED} names a new node for a slot
     * whose master has no replica.
     */
    private Reply describeRun(SlotMap.Run run, boolean firstOfNode) {
        Member node = run.node();
        Reply host = Reply.ofText(node.address().host());
        List<Reply> fields = new ArrayList<>(List.of(
                Reply.ofInteger(run.firstSlot()),
                Reply.ofInteger(run.lastSlot()),
                Reply.ofArray(
                        host, Reply.ofInteger(ports.getMasterPort(node.address())), Reply.ofText(formatId(node)))));
        if (firstOfNode && ports != AdvertisedPorts.CLIENT_PORT) {
            fields.add(
                    Reply.ofArray(host, Reply.ofInteger(node.address().port()), Reply.ofText(formatReplicaId(node))));
        }
        return Reply.ofArray(fields);
    }

    private Reply describeShard(List<SlotMap.Run> runs) {
        Member member = runs.getFirst().node();
        Reply node = Reply.ofMap(List.of(
                Map.entry("id", Reply.ofText(formatId(member))),
                Map.entry("port", Reply.ofInteger(ports.getMasterPort(member.address()))),
                Map.entry("ip", Reply.ofText(member.address().host())),
                Map.entry("endpoint", Reply.ofText(member.address().host())),
                Map.entry("role", Reply.ofText("master")),
                Map.entry("replication-offset", Reply.ofInteger(0)),
                Map.entry("health", Reply.ofText("online"))));
        List<Reply> bounds = runs.stream()
                .flatMap(run -> Stream.of(Reply.ofInteger(run.firstSlot()), Reply.ofInteger(run.lastSlot())))
                .toList();
        return Reply.ofMap(List.of(Map.entry("slots", Reply.ofArray(bounds)), Map.entry("nodes", Reply.ofArray(node))));
    }

    private String describeNode(Member member, List<SlotMap.Run> runs) {
        NodeAddress address = member.address();
        String flags = member.id().equals(local.id()) ? "myself,master" : "master";
        String slots = runs.stream()
                .map(run -> " " + run.firstSlot() + (run.firstSlot() == run.lastSlot() ? "" : "-" + run.lastSlot()))
                .collect(Collectors.joining());
        return "%s %s:%d@%d %s - 0 0 0 connected%s"
                        .formatted(
                                formatId(member),
                                address.host(),
                                ports.getMasterPort(member.address()),
                                address.getPeerPort(),
                                flags,
                                slots)
                + "\n";
    }

    private static String describeClientPort(Member member) {
        NodeAddress address = member.address();
        return "%s %s:%d@%d slave %s 0 0 0 connected"
                        .formatted(
                                formatReplicaId(member),
                                address.host(),
                                address.port(),
                                address.getPeerPort(),
                                formatId(member))
                + "\n";
    }

    private static String formatReplicaId(Member member) {
        return member.id() + REPLICA_ID_PADDING;
    }

    private static String formatId(Member member) {
        return member.id() + NODE_ID_PADDING;
    }
}
