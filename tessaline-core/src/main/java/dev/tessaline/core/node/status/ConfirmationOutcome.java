package dev.tessaline.core.node.status;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** What a process answers when an operator confirms its data directory. */
public enum ConfirmationOutcome implements Encodable {
    CONFIRMED,
    /** No range waited for proof. */
    NOT_NEEDED,
    /** The directory is known to be stale, so the node rebuilds its ranges from both witnesses. */
    REBUILDING,
    /** The confirmation was meant for another process of the node. */
    OTHER_PROCESS;

    public static ConfirmationOutcome decode(WireReader reader) {
        return reader.readEnum(values());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(this);
    }
}
