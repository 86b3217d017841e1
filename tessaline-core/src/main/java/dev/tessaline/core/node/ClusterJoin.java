package dev.tessaline.core.node;

import dev.tessaline.core.node.identity.ClusterRoster;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which member a blank process becomes: a founder, the replacement of the member with its name, or a new
 * member. Confined to the control loop.
 */
final class ClusterJoin {
    private final ControlContext context;
    private final NodeListener listener;
    private final Lifecycle lifecycle;
    private final Discovery discovery;
    private @Nullable ClusterRoster genesis;

    /** The steps that follow the decision. */
    interface Lifecycle {
        /** Returns the present members, or null until the process has started as one. */
        @Nullable
        ClusterRoster getRoster();

        void startFounder(ClusterRoster genesis, Member founder);

        /** Starts as {@code member} without any of its data. */
        void startBlankMember(ClusterRoster roster, Member member);

        /** Stops the process, whose settings conflict with the cluster. */
        void rejectSettings(String message);
    }

    ClusterJoin(ControlContext context, NodeListener listener, Lifecycle lifecycle) {
        this.context = context;
        this.listener = listener;
        this.lifecycle = lifecycle;
        this.discovery = new Discovery(context, this::getRoster, this::enterCluster);
    }

    void start() {
        context.getLog().info("data directory is blank; waiting for init, or for a seed that belongs to a cluster");
        discovery.start();
    }

    Discovery getDiscovery() {
        return discovery;
    }

    private @Nullable ClusterRoster getRoster(long processId) {
        return genesis != null && genesis.findFounder(processId) != null ? genesis : lifecycle.getRoster();
    }

    private void enterCluster(ClusterRoster roster) {
        Member founder = roster.findFounder(context.localProcess().getProcessId());
        List<Member> sameName = roster.members().stream()
                .filter(member -> member.name().equals(context.settings().name()))
                .toList();
        Optional<Member> existing =
                sameName.stream().filter(member -> !member.state().isDeparted()).findAny();
        if (founder != null) {
            genesis = roster;
            lifecycle.startFounder(roster, founder);
        } else if (existing.isPresent()) {
            lifecycle.startBlankMember(roster, existing.get());
        } else if (!roster.cluster().rackNames().contains(context.settings().rackName())) {
            lifecycle.rejectSettings("a cluster has exactly three racks; --rack must be one of %s, got %s"
                    .formatted(roster.cluster().rackNames(), context.settings().rackName()));
        } else {
            listener.scheduleJoin(() -> joinAsNewMember(roster, sameName.size()));
        }
    }

    private void joinAsNewMember(ClusterRoster roster, int departedNameCount) {
        Member member = context.createCandidate(false)
                .createMember(roster.cluster(), TokenMap.of(roster.members()), departedNameCount, NodeState.JOINING);
        // The seed's roster may be outdated, so other members are asked whether this node existed before.
        lifecycle.startBlankMember(roster, member.withProcess(member.address(), 0, member.processId()));
    }
}
