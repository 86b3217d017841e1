package dev.tessaline.core.ring;

import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The gossiped state of one node.
 *
 * @param rack the index of the node's rack in {@link ClusterIdentity#rackNames}
 * @param generation rises with each start of the node
 * @param version rises with each change. A start keeps it from {@link #FIRST_VERSION} on; releases before 0.6.0 reset it to 0.
 * @param processId the random id of the process that published this state
 * @param healing encoded only if it is not {@link HealingRecord#NONE}, which needs feature level 5
 */
public record Member(
        NodeId id,
        String name,
        int rack,
        NodeAddress address,
        NodeState state,
        NodeTokens tokens,
        long generation,
        long version,
        long processId,
        HealingRecord healing)
        implements Encodable {
    public static final int RACK_COUNT = 3;

    /** Above every version that a release before 0.6.0 reaches. */
    public static final long FIRST_VERSION = 1 << 20;

    /** The bits of a version from this one up are the exclusion epoch. */
    private static final int EXCLUSION_EPOCH_SHIFT = 44;

    /** Set in the encoded rack if a {@link HealingRecord} follows the process id. */
    private static final int HEALING_FLAG = 0x80;

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public Member {
        checkName("name", name);
        if (rack < 0 || rack >= RACK_COUNT) {
            throw new IllegalArgumentException("rack must be in [0, %d), got %d".formatted(RACK_COUNT, rack));
        }
    }

    public Member(
            NodeId id,
            String name,
            int rack,
            NodeAddress address,
            NodeState state,
            NodeTokens tokens,
            long generation,
            long version,
            long processId) {
        this(id, name, rack, address, state, tokens, generation, version, processId, HealingRecord.NONE);
    }

    /** Rejects {@code value} unless it is a valid node name or rack name. */
    public static void checkName(String parameter, String value) {
        if (!NAME_PATTERN.matcher(value).matches()) {
            throw new IllegalArgumentException(
                    "%s must be 1 to 63 letters, digits, '.', '_' or '-' and start with a letter or digit, got '%s'"
                            .formatted(parameter, value));
        }
    }

    /** Rejects a value from which the next generation would overflow. */
    public static long readGeneration(WireReader reader) {
        long generation = reader.readVarLong();
        Arguments.checkRange("generation", generation, 0L, Long.MAX_VALUE / 2);
        return generation;
    }

    public static Member decode(WireReader reader) {
        NodeId id = NodeId.decode(reader);
        String name = reader.readString();
        int flaggedRack = reader.readByte();
        return new Member(
                id,
                name,
                flaggedRack & ~HEALING_FLAG,
                NodeAddress.decode(reader),
                reader.readEnum(NodeState.values()),
                NodeTokens.decode(reader),
                readGeneration(reader),
                reader.readVarLong(),
                reader.readLong(),
                (flaggedRack & HEALING_FLAG) == 0 ? HealingRecord.NONE : HealingRecord.decode(reader));
    }

    /**
     * Returns the next version of this member, in {@code newState}. A departed or standby member keeps no tokens, and a
     * member that has none, as after an exclusion during the change, becomes OUT instead of JOINING or NORMAL.
     */
    public Member withState(NodeState newState) {
        if (newState.isStaying() && tokens.equals(TokenChoices.NONE)) {
            return withState(NodeState.OUT);
        }
        NodeTokens newTokens = newState.isDeparted() || newState.isStandby() ? TokenChoices.NONE : tokens;
        return withPlacement(newState, newTokens, version + 1, healing.withPredecessor(NodeId.NONE, 0));
    }

    /** Returns the next version of this member, with {@code newTokens} unless it is a standby member. */
    public Member withTokens(NodeTokens newTokens) {
        return withPlacement(state, state.isStandby() ? tokens : newTokens, version + 1, healing);
    }

    public Member withHealing(HealingRecord newHealing) {
        return withPlacement(state, tokens, version + 1, newHealing);
    }

    /** Returns the next version of this standby member, which joins with the tokens of {@code predecessor}. */
    public Member succeed(Member predecessor) {
        return withPlacement(
                NodeState.JOINING,
                predecessor.tokens.inheritFrom(predecessor.id),
                version + 1,
                healing.withPredecessor(predecessor.id, predecessor.getExclusionEpoch()));
    }

    /** Returns whether this member is JOINING in place of another one, which healing has excluded or is about to. */
    public boolean isSuccessor() {
        return !healing.predecessor().equals(NodeId.NONE);
    }

    /** Returns the member whose tokens this one has taken, if {@code view} does not show it to have lost them. */
    public @Nullable Member findRemainingPredecessor(ClusterView view) {
        Member predecessor = isSuccessor() ? view.getMember(healing.predecessor()) : null;
        return predecessor != null
                        && predecessor.isActive()
                        && predecessor.getExclusionEpoch() <= healing.predecessorEpoch()
                ? predecessor
                : null;
    }

    /** Returns whether this member is JOINING, NORMAL or LEAVING. */
    public boolean isActive() {
        return !state.isDeparted() && !state.isStandby();
    }

    /** Returns this member as OUT, in the first version of the next exclusion epoch. Another member publishes that. */
    public Member exclude(int nowMinute) {
        long firstVersion = (getExclusionEpoch() + 1L) << EXCLUSION_EPOCH_SHIFT;
        return withPlacement(NodeState.OUT, TokenChoices.NONE, firstVersion, healing.withExclusion(nowMinute));
    }

    /** Returns how often healing has excluded this member. In gossip, a higher epoch outranks every generation. */
    public int getExclusionEpoch() {
        return getExclusionEpoch(version);
    }

    public static int getExclusionEpoch(long version) {
        return (int) (version >>> EXCLUSION_EPOCH_SHIFT);
    }

    private Member withPlacement(NodeState newState, NodeTokens newTokens, long newVersion, HealingRecord newHealing) {
        return new Member(id, name, rack, address, newState, newTokens, generation, newVersion, processId, newHealing);
    }

    /** Returns whether the version can be compared with such a version of another generation. */
    public boolean hasContinuousVersion() {
        return version >= FIRST_VERSION;
    }

    /** Returns whether this member has a later generation than {@code other}, and yet an earlier state, as after a start from an old disk. */
    public boolean isRollbackOf(Member other) {
        return generation > other.generation
                && hasContinuousVersion()
                && version < other.version
                && !state.isDeparted()
                && !other.state.isDeparted();
    }

    /** Returns this member in {@code newGeneration}, with a continuous version that keeps the order of the earlier ones. */
    public Member withProcess(NodeAddress newAddress, long newGeneration, long newProcessId) {
        long newVersion = hasContinuousVersion() ? version : newGeneration * FIRST_VERSION + version;
        return new Member(id, name, rack, newAddress, state, tokens, newGeneration, newVersion, newProcessId, healing);
    }

    /** Returns this process with the state and tokens of {@code other}, in a version that is below neither. */
    public Member withPlacementOf(Member other) {
        // Two members may exclude this one at once, in different records of one version. The result must outrank both.
        long otherVersion = other.getExclusionEpoch() > getExclusionEpoch() ? other.version + 1 : other.version;
        return withPlacement(
                other.state,
                other.tokens,
                Math.max(version + 1, otherVersion),
                other.healing.withLaterPauseOf(healing));
    }

    @Override
    public void encode(WireWriter writer) {
        id.encode(writer);
        writer.writeString(name);
        boolean hasHealing = !healing.equals(HealingRecord.NONE);
        writer.writeByte(hasHealing ? rack | HEALING_FLAG : rack);
        address.encode(writer);
        writer.writeEnum(state);
        tokens.encode(writer);
        writer.writeVarLong(generation);
        writer.writeVarLong(version);
        writer.writeLong(processId);
        if (hasHealing) {
            healing.encode(writer);
        }
    }
}
