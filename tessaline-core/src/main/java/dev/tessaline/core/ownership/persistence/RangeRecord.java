package dev.tessaline.core.ownership.persistence;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a node persists about a range.
 *
 * @param ownClaims the claims of {@code descriptor} that this node made and still answers for
 * @param holdsData whether the node's store may have records of the range
 * @param unproved whether the range was loaded from an unproved directory, and has neither caught up from both
 *     witnesses nor been confirmed by an operator since
 */
public record RangeRecord(
        Stage stage, RangeDescriptor descriptor, List<Claim> ownClaims, boolean holdsData, boolean unproved)
        implements Encodable {
    public static final RangeRecord EMPTY =
            new RangeRecord(Stage.NONE, RangeDescriptor.UNKNOWN, List.of(), false, false);

    public RangeRecord {
        ownClaims = ownClaims.isEmpty()
                ? List.of()
                : ownClaims.stream().filter(descriptor.claims()::contains).toList();
    }

    public static RangeRecord decode(WireReader reader) {
        return new RangeRecord(
                reader.readEnum(Stage.values()),
                RangeDescriptor.decode(reader),
                reader.readList(Claim::decode),
                reader.readBoolean(),
                reader.readBoolean());
    }

    public RangeRecord withStage(Stage newStage) {
        return new RangeRecord(newStage, descriptor, ownClaims, holdsData, unproved);
    }

    public RangeRecord withDescriptor(RangeDescriptor newDescriptor) {
        return new RangeRecord(stage, newDescriptor, ownClaims, holdsData, unproved);
    }

    public RangeRecord withOwnClaim(Claim claim) {
        List<Claim> newOwnClaims = new ArrayList<>(ownClaims);
        newOwnClaims.add(claim);
        return new RangeRecord(stage, descriptor.withClaim(claim), newOwnClaims, holdsData, unproved);
    }

    public RangeRecord withHoldsData(boolean newHoldsData) {
        return new RangeRecord(stage, descriptor, ownClaims, newHoldsData, unproved);
    }

    public RangeRecord asProved() {
        return new RangeRecord(stage, descriptor, ownClaims, holdsData, false);
    }

    /** Returns the part of this record that a process may trust if it starts in {@code mode}. */
    public RangeRecord adjustForStart(StartMode mode) {
        return switch (mode) {
            case FOUNDER, INTACT -> this;
            case UNPROVED -> new RangeRecord(stage, descriptor, ownClaims, holdsData, stage.getRole() != Role.NONE);
            case STALE -> new RangeRecord(Stage.NONE, descriptor, List.of(), holdsData, false);
        };
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(stage);
        descriptor.encode(writer);
        writer.writeList(ownClaims);
        writer.writeBoolean(holdsData);
        writer.writeBoolean(unproved);
    }
}
