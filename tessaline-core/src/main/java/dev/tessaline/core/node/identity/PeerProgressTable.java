package dev.tessaline.core.node.identity;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The highest progress seen from each peer, with which that peer can later detect an old disk. Every event loop
 * records into it; the control loop persists and reads it.
 */
public final class PeerProgressTable {
    private static final String KEY = "node/peer-progress";
    private static final int FORMAT_VERSION = 1;

    private final MetadataStore metadata;
    private final Map<NodeId, Progress> progressByNode = new ConcurrentHashMap<>();

    /** What a later generation has replaced in {@link #progressByNode} since this process started. */
    private final Map<NodeId, Progress> replacedProgressByNode = new ConcurrentHashMap<>();

    private Map<NodeId, Progress> persistedProgress = Map.of();

    public PeerProgressTable(MetadataStore metadata) {
        this.metadata = metadata;
        byte[] bytes = metadata.load(KEY).get(KEY);
        if (bytes != null) {
            WireReader reader = new WireReader(bytes);
            reader.readFormatVersion(KEY, FORMAT_VERSION);
            while (reader.getRemainingBytes() > 0) {
                progressByNode.put(NodeId.decode(reader), Progress.decode(reader));
            }
        }
    }

    public void recordSender(Sender sender) {
        ProcessStamp stamp = sender.getStamp();
        Progress progress = new Progress(stamp.generation(), stamp.durablePosition());
        // A process that is still checking its disk has generation 0.
        if (stamp.generation() > 0 && progress.isAheadOf(getProgress(stamp.nodeId()))) {
            progressByNode.merge(stamp.nodeId(), progress, (known, _) -> {
                if (known.generation() < progress.generation()) {
                    replacedProgressByNode.put(stamp.nodeId(), known);
                }
                return known.max(progress);
            });
        }
    }

    public Progress getProgress(NodeId id) {
        return progressByNode.getOrDefault(id, Progress.NONE);
    }

    /** Returns the highest progress that is known of the generations of {@code id} below {@code generation}. */
    public Progress getProgressBefore(NodeId id, long generation) {
        return Stream.of(getProgress(id), replacedProgressByNode.getOrDefault(id, Progress.NONE))
                .filter(progress -> progress.generation() < generation)
                .reduce(Progress.NONE, Progress::max);
    }

    /** Forgets departed members, and writes the table if it has changed. */
    public void persistChanges(ClusterView view) {
        progressByNode.keySet().removeIf(id -> {
            Member member = view.getMember(id);
            return member != null && member.state().isDeparted();
        });
        replacedProgressByNode.keySet().retainAll(progressByNode.keySet());
        if (progressByNode.equals(persistedProgress)) {
            return;
        }
        Map<NodeId, Progress> snapshot = new HashMap<>(progressByNode);
        MetadataBatch batch = new MetadataBatch();
        batch.put(KEY, writer -> {
            writer.writeByte(FORMAT_VERSION);
            snapshot.forEach((id, progress) -> {
                id.encode(writer);
                progress.encode(writer);
            });
        });
        metadata.write(batch, failure -> {
            if (failure == null) {
                persistedProgress = snapshot;
            }
        });
    }
}
