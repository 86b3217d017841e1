package dev.tessaline.core.backup;

import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import java.time.Duration;
import java.util.List;

/**
 * Lets a node without ranges, such as a spare, learn that its restore has ended while it was down. Other nodes learn
 * that in their repair sessions. Confined to the control loop.
 */
record RestoreStatusPoll(PullContext context, SharedRanges sharedRanges) {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    void start() {
        context.environment().loop().scheduleRepeatedly(INTERVAL, this::askRandomMember);
    }

    private void askRandomMember() {
        if (context.copy().getRestoreMarker().getBackupId() == null
                || !sharedRanges.getRangesByPeer().isEmpty()) {
            return;
        }
        ClusterView view = context.peers().cluster();
        List<Member> members = view.getMembers().stream()
                .filter(member -> member.isActive()
                        && view.isUp(member.id())
                        && !member.id().equals(context.localProcess().getNodeId()))
                .toList();
        if (!members.isEmpty()) {
            Member member = members.get(context.environment().random().nextInt(members.size()));
            var session = new PeerSession(context, member.id(), RangeSet.EMPTY, Priority.BACKGROUND, 0, _ -> {});
            // The session passes the restore status of the description to the marker.
            session.requestDescription(RangeSet.EMPTY, _ -> session.close());
        }
    }
}
