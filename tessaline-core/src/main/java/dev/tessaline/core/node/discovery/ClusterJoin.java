package dev.tessaline.core.node.discovery;

import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.WireReader;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which member a blank process becomes: a founder, the replacement of the member with its name, or a new
 * member. Confined to the control loop.
 */
public final class ClusterJoin implements Discovery.Listener {
    private static final String GENESIS_KEY = "node/genesis";
    private static final int GENESIS_FORMAT_VERSION = 1;

    /** Present if {@code init} created the cluster through this node. Earlier releases ignore it. */
    private static final String INITIATOR_KEY = "node/initiator";

    private final ControlContext context;
    private final NodeListener listener;
    private final Lifecycle lifecycle;
    private final ClusterNameCheck nameCheck;
    private final Discovery discovery;
    private @Nullable MemberList genesis;
    private boolean initiator;

    /** The steps that follow the decision. */
    public interface Lifecycle {
        /** Returns the present members, or null until the process has started as one. */
        @Nullable
        MemberList getMemberList();

        void startFounder(MemberList genesis, Member founder);

        /** Starts as {@code member} without any of its data. */
        void startBlankMember(MemberList memberList, Member member);

        /** Stops the process, whose settings conflict with the cluster. */
        void rejectSettings(String message);
    }

    public ClusterJoin(ControlContext context, NodeListener listener, Lifecycle lifecycle) {
        this.context = context;
        this.listener = listener;
        this.lifecycle = lifecycle;
        this.nameCheck = new ClusterNameCheck(context);
        this.discovery = new Discovery(context, nameCheck.getName(), this);
        byte[] bytes = context.metadata().load(GENESIS_KEY).get(GENESIS_KEY);
        this.genesis = bytes == null ? null : new WireReader(bytes).read(ClusterJoin::decodeGenesis);
        this.initiator = context.metadata().load(INITIATOR_KEY).containsKey(INITIATOR_KEY);
    }

    private static MemberList decodeGenesis(WireReader reader) {
        reader.readFormatVersion(GENESIS_KEY, GENESIS_FORMAT_VERSION);
        return MemberList.decode(reader);
    }

    public void start() {
        context.getLog().info("data directory is blank; waiting for init, or for a seed that belongs to a cluster");
        discovery.start();
    }

    /** Resumes the distribution of the genesis record, if this restarted member has one. */
    public void resumeInvitations(ClusterView view) {
        if (genesis != null) {
            new FounderInvitations(context, view, genesis).start();
        }
    }

    public Discovery getDiscovery() {
        return discovery;
    }

    public ClusterNameCheck getNameCheck() {
        return nameCheck;
    }

    /** Adds what a blank directory stores with its first identity. */
    public void addRecords(MetadataBatch batch, MemberList memberList) {
        if (memberList.genesis()) {
            // The other founders still need it if the initiator restarts before they have fetched it.
            batch.put(GENESIS_KEY, writer -> {
                writer.writeByte(GENESIS_FORMAT_VERSION);
                memberList.encode(writer);
            });
        }
        if (initiator) {
            batch.put(INITIATOR_KEY, writer -> writer.writeByte(GENESIS_FORMAT_VERSION));
        }
    }

    @Override
    public void markInitiator() {
        initiator = true;
    }

    @Override
    public boolean isInitiator(int founderCount) {
        return initiator && genesis != null && genesis.members().size() == founderCount;
    }

    /** A genesis record is offered only once it is durable, so an initiator that restarts blank has created nothing. */
    @Override
    public @Nullable MemberList getMemberList(long processId) {
        MemberList current = lifecycle.getMemberList();
        return current != null && genesis != null && genesis.findFounder(processId) != null ? genesis : current;
    }

    @Override
    public void rejectSettings(String message) {
        lifecycle.rejectSettings(message);
    }

    @Override
    public void enterCluster(MemberList memberList) {
        Member founder = memberList.findFounder(context.localProcess().getProcessId());
        int rack = memberList.cluster().rackNames().indexOf(context.settings().rackName());
        List<Member> sameName = memberList.members().stream()
                .filter(member -> member.name().equals(context.settings().name()))
                .toList();
        // There are several only until a name conflict is resolved.
        Optional<Member> existing = sameName.stream()
                .filter(member -> !member.state().isDeparted())
                .max(Comparator.comparing((Member member) -> member.rack() == rack)
                        .thenComparing(member ->
                                member.address().equals(context.settings().address())));
        if (founder != null) {
            genesis = memberList;
            lifecycle.startFounder(memberList, founder);
        } else if (existing.isPresent()) {
            lifecycle.startBlankMember(memberList, existing.get());
        } else if (!memberList.cluster().rackNames().contains(context.settings().rackName())) {
            lifecycle.rejectSettings("a cluster has exactly three racks; --rack must be one of %s, got %s"
                    .formatted(
                            memberList.cluster().rackNames(), context.settings().rackName()));
        } else {
            long departedCount =
                    sameName.stream().filter(member -> member.rack() == rack).count();
            listener.scheduleJoin(() -> joinAsNewMember(memberList, rack, departedCount));
        }
    }

    private void joinAsNewMember(MemberList memberList, int rack, long departedCount) {
        Function<NodeId, NodeTokens> tokenChooser;
        try {
            tokenChooser = JoinTokens.createChooser(context.settings(), memberList.members(), rack);
        } catch (AdminException refusal) {
            lifecycle.rejectSettings(String.valueOf(refusal.getMessage()));
            return;
        }
        Member member = context.createCandidate(false)
                .createMember(
                        memberList.cluster(),
                        departedCount,
                        context.settings().spare() ? NodeState.SPARE : NodeState.JOINING,
                        tokenChooser);
        // The seed's member list may be outdated, so other members are asked whether this node existed before.
        lifecycle.startBlankMember(memberList, member.withProcess(member.address(), 0, member.processId()));
    }
}
