package dev.tessaline.core.update;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The reads that run as updates. Their results have an encoded value, and change nothing. */
public enum ReadKey implements KeyUpdate, Encodable {
    /** A read inside a {@link Transaction}. The result has a {@link VersionedValue}, and the time in microseconds as its number. */
    RECORD,

    /** WATCH. The result has a {@link Revision}. */
    REVISION;

    static ReadKey decode(WireReader reader) {
        return reader.readEnum(values());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        Encodable value = this == RECORD ? state.toRecord() : state.getRevision();
        return UpdateResult.ofNoChange(time.getMicros()).withValue(value.toBytes());
    }

    @Override
    public boolean isExclusive() {
        return this == REVISION;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(this);
    }
}
