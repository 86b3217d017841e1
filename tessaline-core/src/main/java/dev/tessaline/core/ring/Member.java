package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.regex.Pattern;

/**
 * The gossiped state of one node.
 *
 * @param rack the index of the node's rack in {@link ClusterIdentity#rackNames}
 * @param generation rises with each start of the node
 * @param version rises with each change. A start keeps it from {@link #FIRST_VERSION} on; releases before 0.6.0 reset it to 0.
 * @param processId the random id of the process that published this state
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
        long processId)
        implements Encodable {
    public static final int RACK_COUNT = 3;

    /** Above every version that a release before 0.6.0 reaches. */
    public static final long FIRST_VERSION = 1 << 20;

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public Member {
        checkName("name", name);
        if (rack < 0 || rack >= RACK_COUNT) {
            throw new IllegalArgumentException("rack must be in [0, %d), got %d".formatted(RACK_COUNT, rack));
        }
    }

    /** Rejects {@code value} unless it is a valid node name or rack name. */
    public static void checkName(String parameter, String value) {
        if (!NAME_PATTERN.matcher(value).matches()) {
            throw new IllegalArgumentException(
                    "%s must be 1 to 63 letters, digits, '.', '_' or '-' and start with a letter or digit, got '%s'"
                            .formatted(parameter, value));
        }
    }

    public static Member decode(WireReader reader) {
        return new Member(
                NodeId.decode(reader),
                reader.readString(),
                reader.readByte(),
                NodeAddress.decode(reader),
                reader.readEnum(NodeState.values()),
                NodeTokens.decode(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLong());
    }

    /** Returns the next version of this member, in {@code newState}. A departed member keeps no tokens. */
    public Member withState(NodeState newState) {
        NodeTokens newTokens = newState.isDeparted() ? TokenChoices.NONE : tokens;
        return new Member(id, name, rack, address, newState, newTokens, generation, version + 1, processId);
    }

    /** Returns the next version of this member, with {@code newTokens}. */
    public Member withTokens(NodeTokens newTokens) {
        return new Member(id, name, rack, address, state, newTokens, generation, version + 1, processId);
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
        return new Member(id, name, rack, newAddress, state, tokens, newGeneration, newVersion, newProcessId);
    }

    /** Returns this process with the state and tokens of {@code other}, in a version that is below neither. */
    public Member withPlacementOf(Member other) {
        return new Member(
                id,
                name,
                rack,
                address,
                other.state,
                other.tokens,
                generation,
                Math.max(version + 1, other.version),
                processId);
    }

    @Override
    public void encode(WireWriter writer) {
        id.encode(writer);
        writer.writeString(name);
        writer.writeByte(rack);
        address.encode(writer);
        writer.writeEnum(state);
        tokens.encode(writer);
        writer.writeVarLong(generation);
        writer.writeVarLong(version);
        writer.writeLong(processId);
    }
}
