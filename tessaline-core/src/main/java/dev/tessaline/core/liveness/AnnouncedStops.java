package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipEntry;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The processes that have announced their stop. Gossip forgets that once all running nodes have restarted, so each node stores it. A
 * record is {@code nodeId processId:8}, and a failed write only shortens the delay of healing. Confined to the control loop.
 */
final class AnnouncedStops {
    private static final String KEY_PREFIX = "liveness/stopped/";

    private final MetadataStore metadata;
    private final Map<NodeId, Long> processIdsByNode = new HashMap<>();
    private BooleanSupplier isEnabled = () -> false;

    AnnouncedStops(MetadataStore metadata) {
        this.metadata = metadata;
        for (byte[] bytes : metadata.load(KEY_PREFIX).values()) {
            var reader = new WireReader(bytes);
            processIdsByNode.put(NodeId.decode(reader), reader.readLong());
        }
    }

    void enableWhile(BooleanSupplier condition) {
        isEnabled = condition;
    }

    boolean contains(Member member) {
        Long processId = processIdsByNode.get(member.id());
        return processId != null && processId == member.processId();
    }

    void recordEntry(GossipEntry entry) {
        Member member = entry.member();
        boolean stopped = ((entry.report().stopped() && isEnabled.getAsBoolean()) || contains(member))
                && !member.state().isDeparted();
        if (stopped ? contains(member) : !processIdsByNode.containsKey(member.id())) {
            return;
        }
        MetadataBatch batch = new MetadataBatch();
        if (stopped) {
            processIdsByNode.put(member.id(), member.processId());
            batch.put(KEY_PREFIX + member.id(), writer -> {
                member.id().encode(writer);
                writer.writeLong(member.processId());
            });
        } else {
            processIdsByNode.remove(member.id());
            batch.delete(KEY_PREFIX + member.id());
        }
        metadata.write(batch, _ -> {});
    }
}
