package dev.tessaline.core.replication;

import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The wire format of a {@link KeyUpdate} and its result. Reading throws WireFormatException for malformed input. */
public interface UpdateCodec {
    boolean canWrite(KeyUpdate update);

    void write(WireWriter writer, KeyUpdate update);

    KeyUpdate read(WireReader reader);

    /** Omits the new state, which concerns only the node that has run the update. */
    void writeResult(WireWriter writer, UpdateResult result);

    /** Returns a result without a new state, whether or not the key has changed. */
    UpdateResult readResult(WireReader reader);
}
