package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The ownership of a token in one rack.
 *
 * @param owner {@link NodeId#NONE} in a void entry
 * @param pending the process that a handoff is moving the token to
 * @param author the process that wrote this entry; it tells apart entries that a disk rollback gave the same epoch
 * @param reservedEpoch the epoch of the owner's next entry, if that is not the next sequence number
 */
public record Entry(
        Epoch epoch,
        NodeId owner,
        @Nullable ProcessRef pending,
        ProcessRef author,
        @Nullable Epoch reservedEpoch) implements Encodable {
    /** The void entry of a node that knows nothing about a rack. Every other entry supersedes it. */
    public static final Entry UNKNOWN = createVoid(Epoch.ZERO, null);

    public Entry {
        if (reservedEpoch != null && !reservedEpoch.isAbove(epoch)) {
            throw new IllegalArgumentException(
                    "reservedEpoch must be above epoch %s, got %s".formatted(epoch, reservedEpoch));
        }
    }

    public Entry(Epoch epoch, NodeId owner, @Nullable ProcessRef pending, ProcessRef author) {
        this(epoch, owner, pending, author, null);
    }

    public static Entry createGenesis(NodeId owner) {
        return new Entry(Epoch.GENESIS, owner, null, ProcessRef.NONE);
    }

    /**
     * Returns the entry with which a claimant gives {@code term} to the voting process {@code owner}. It reserves the next
     * sequence number, which tells it from the first entry of a takeover.
     */
    public static Entry createWithdrawal(Term term, ProcessRef owner) {
        return new Entry(new Epoch(term, 0), owner.node(), null, owner, new Epoch(term, 1));
    }

    private static Entry createVoid(Epoch epoch, @Nullable Epoch reservedEpoch) {
        return new Entry(epoch, NodeId.NONE, null, ProcessRef.NONE, reservedEpoch);
    }

    public static Entry decode(WireReader reader) {
        return new Entry(
                Epoch.decode(reader),
                NodeId.decode(reader),
                reader.readNullable(ProcessRef::decode),
                ProcessRef.decode(reader),
                reader.readNullable(Epoch::decode));
    }

    public boolean isVoid() {
        return owner.equals(NodeId.NONE);
    }

    /** Returns whether this entry comes from {@link #createWithdrawal}. */
    public boolean isWithdrawal() {
        return epoch.sequence() == 0 && reservedEpoch != null;
    }

    /** Returns whether this entry has a higher epoch than {@code other}, or the same epoch and other contents. */
    @SuppressWarnings("ReferenceEquality") // A shortcut for the request path, where equal entries are one instance.
    public boolean supersedes(Entry other) {
        if (this == other) {
            return false;
        }
        int order = epoch.compareTo(other.epoch);
        return order > 0 || (order == 0 && !equals(other));
    }

    /** Returns the entry with the higher epoch. Different entries of one epoch give a void entry. */
    public Entry merge(Entry other) {
        if (!other.supersedes(this)) {
            return this;
        }
        if (other.epoch.isAbove(epoch)) {
            return other;
        }
        // The owner may have used a reserved epoch already, so claims must still exceed it.
        boolean keepsOwn =
                other.reservedEpoch == null || (reservedEpoch != null && reservedEpoch.isAbove(other.reservedEpoch));
        return createVoid(epoch, keepsOwn ? reservedEpoch : other.reservedEpoch);
    }

    /** Returns the epoch of every entry that the owner may write after this one. */
    public Epoch getNextEpoch() {
        return reservedEpoch != null ? reservedEpoch : new Epoch(epoch.term(), epoch.sequence() + 1);
    }

    /** Returns the term that a claim must exceed for a holder of this entry to accept it. */
    public Term getHighestTerm() {
        return getNextEpoch().term();
    }

    @Override
    public void encode(WireWriter writer) {
        epoch.encode(writer);
        owner.encode(writer);
        writer.writeNullable(pending);
        author.encode(writer);
        writer.writeNullable(reservedEpoch);
    }

    @Override
    public String toString() {
        return epoch + ":" + (isVoid() ? "void" : owner) + (pending == null ? "" : ">" + pending)
                + (reservedEpoch == null ? "" : "^" + reservedEpoch);
    }
}
