package dev.tessaline.simulator.check;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@link Check#P4_PROCESS_IDENTITY} on the stamp of every message. A process whose disk was replaced and whose
 * peers are unreachable cannot know its earlier generations, so it is required only to displace them in the end.
 */
public final class ProcessIdentityChecker {
    private final Map<SimulatedHost, Observation> lastObservations = new HashMap<>();

    private record Observation(ProcessStamp stamp, DiskImage image) {}

    public void checkPacket(Packet packet) {
        ProcessStamp stamp = packet.stamp();
        if (stamp.generation() == 0) {
            return;
        }
        DiskImage image = packet.source().getDisk().getImage();
        Observation last = lastObservations.put(packet.source(), new Observation(stamp, image));
        if (last == null || !last.image.equals(image)) {
            return;
        }
        long minimumGeneration = last.stamp.generation() + (last.stamp.processId() == stamp.processId() ? 0 : 1);
        if (stamp.generation() < minimumGeneration) {
            throw new CheckFailure(
                    Check.P4_PROCESS_IDENTITY, "%s sent %s after %s".formatted(packet.source(), stamp, last.stamp));
        }
    }

    /** Describes a node that takes a running member for an earlier process, or returns null. */
    static @Nullable String findOutdatedView(NodeRegistry nodes) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        List<NodeId> ids = members.stream().map(SimulatedNode::getId).toList();
        long[] processIds =
                members.stream().mapToLong(SimulatedNode::getProcessId).toArray();
        for (SimulatedNode observer : members) {
            for (int index = 0; index < processIds.length; index++) {
                Member known = observer.getView().getMember(ids.get(index));
                if (known != null && known.processId() != processIds[index]) {
                    return "%s runs process %d, but %s knows %s"
                            .formatted(members.get(index), processIds[index], observer, known);
                }
            }
        }
        return null;
    }
}
