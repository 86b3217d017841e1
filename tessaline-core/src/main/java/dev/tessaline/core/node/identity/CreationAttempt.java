package dev.tessaline.core.node.identity;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** One attempt of a blank process, the initiator, to create a cluster. Attempts are ordered by round and process id. */
public record CreationAttempt(long round, long processId, String initiatorName) implements Encodable {
    public CreationAttempt {
        Member.checkName("initiatorName", initiatorName);
    }

    public static CreationAttempt decode(WireReader reader) {
        return new CreationAttempt(reader.readLong(), reader.readLong(), reader.readString());
    }

    public boolean isAbove(CreationAttempt other) {
        return round != other.round ? round > other.round : processId > other.processId;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(round);
        writer.writeLong(processId);
        writer.writeString(initiatorName);
    }
}
