package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipEntry;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.SlotReport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The last {@link SlotReport} of each member. The control loop writes it, and any thread may read it. */
final class SlotReportTable {
    private static final SlotReport RESTARTED = SlotReport.of(0, RangeSet.EMPTY);

    private final Map<NodeId, SlotReport> reports = new ConcurrentHashMap<>();

    @Nullable
    SlotReport findReport(NodeId id) {
        return reports.get(id);
    }

    void recordEntry(GossipEntry entry) {
        Member member = entry.member();
        SlotReport report = entry.report().slotReport();
        if (report != null) {
            reports.put(member.id(), report);
        } else if (member.state() == NodeState.JOINING || member.state().isDeparted()) {
            reports.remove(member.id());
        } else {
            // A restart discards the member's report, and gossip spreads the new process before its first report.
            reports.replace(member.id(), RESTARTED);
        }
    }
}
