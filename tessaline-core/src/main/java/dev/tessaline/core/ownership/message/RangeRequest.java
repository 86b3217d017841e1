package dev.tessaline.core.ownership.message;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** An idempotent request about a range. The receiver answers each with a {@link RangeReport}. */
public sealed interface RangeRequest extends Encodable {

    /** The first byte of an encoded request. */
    enum Kind {
        POLL,
        EXCHANGE,
        RECORD_ENTRY,
        RECORD_CLAIM
    }

    Kind getKind();

    static RangeRequest decode(WireReader reader) {
        return switch (reader.readEnum(Kind.values())) {
            case POLL -> new Poll();
            case EXCHANGE -> new Exchange(RangeReport.decode(reader));
            case RECORD_ENTRY -> new RecordEntry(reader.readVarInt(Member.RACK_COUNT - 1), Entry.decode(reader));
            case RECORD_CLAIM -> new RecordClaim(Claim.decode(reader));
        };
    }

    @Override
    default void encode(WireWriter writer) {
        writer.writeEnum(getKind());
        switch (this) {
            case Poll _ -> {}
            case Exchange(RangeReport report) -> report.encode(writer);
            case RecordEntry(int rack, Entry entry) -> {
                writer.writeVarInt(rack);
                entry.encode(writer);
            }
            case RecordClaim(Claim claim) -> claim.encode(writer);
        }
    }

    /** Asks for the receiver's state and changes nothing. */
    record Poll() implements RangeRequest {
        @Override
        public Kind getKind() {
            return Kind.POLL;
        }
    }

    /** Gives the receiver the sender's state to merge. The two sides of a handoff drive it with this request alone. */
    record Exchange(RangeReport report) implements RangeRequest {
        @Override
        public Kind getKind() {
            return Kind.EXCHANGE;
        }
    }

    /** Asks a witness or a claimant to persist the sender's entry. */
    record RecordEntry(int rack, Entry entry) implements RangeRequest {
        @Override
        public Kind getKind() {
            return Kind.RECORD_ENTRY;
        }
    }

    /** Asks a witness or a claimant to persist the sender's claim. */
    record RecordClaim(Claim claim) implements RangeRequest {
        @Override
        public Kind getKind() {
            return Kind.RECORD_CLAIM;
        }
    }
}
