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
 */
public record RangeRecord(
        Stage stage, RangeDescriptor descriptor, List<Claim> ownClaims, boolean holdsData, RangeProof proof)
        implements Encodable {
    public static final RangeRecord EMPTY =
            new RangeRecord(Stage.NONE, RangeDescriptor.UNKNOWN, List.of(), false, RangeProof.PROVED);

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
                reader.readEnum(RangeProof.values()));
    }

    public RangeRecord withStage(Stage newStage) {
        return new RangeRecord(newStage, descriptor, ownClaims, holdsData, proof);
    }

    public RangeRecord withDescriptor(RangeDescriptor newDescriptor) {
        return new RangeRecord(stage, newDescriptor, ownClaims, holdsData, proof);
    }

    public RangeRecord withOwnClaim(Claim claim) {
        List<Claim> newOwnClaims = new ArrayList<>(ownClaims);
        newOwnClaims.add(claim);
        return new RangeRecord(stage, descriptor.withClaim(claim), newOwnClaims, holdsData, proof);
    }

    public RangeRecord withHoldsData(boolean newHoldsData) {
        return new RangeRecord(stage, descriptor, ownClaims, newHoldsData, proof);
    }

    public RangeRecord asProved() {
        return withProof(RangeProof.PROVED);
    }

    public boolean isUnproved() {
        return proof != RangeProof.PROVED;
    }

    private RangeRecord withProof(RangeProof newProof) {
        return new RangeRecord(stage, descriptor, ownClaims, holdsData, newProof);
    }

    /** Returns the part of this record that a process may trust if it starts in {@code mode}. */
    public RangeRecord adjustForStart(StartMode mode) {
        return switch (mode) {
            case FOUNDER, INTACT -> this;
            case UNPROVED -> withProof(stage.getRole() == Role.NONE ? RangeProof.PROVED : RangeProof.UNPROVED);
            case DISPUTED -> stage.getRole() == Role.NONE || isUnproved() ? this : withProof(RangeProof.DISPUTED);
            case STALE -> new RangeRecord(Stage.NONE, descriptor, List.of(), holdsData, RangeProof.PROVED);
        };
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(stage);
        descriptor.encode(writer);
        writer.writeList(ownClaims);
        writer.writeBoolean(holdsData);
        writer.writeEnum(proof);
    }
}
