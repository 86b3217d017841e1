package dev.tessaline.core.ownership.message;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * The durable state of one process for a range, as it tells it to a peer.
 *
 * @param accepted in a reply to a Record request, whether the entry or claim was accepted
 * @param storing whether the process can store more records
 * @param deferring whether the process is the range's target and asks the owner not to start the handoff yet
 * @param startedStale whether the process started on a blank, corrupt or outdated data directory; release 0.6.0 reads it
 */
public record RangeReport(
        ProcessRef process,
        RangeRecord record,
        boolean voting,
        boolean accepted,
        boolean storing,
        boolean deferring,
        boolean startedStale)
        implements Encodable {
    private static final int ACCEPTED_FLAG = 1;
    private static final int NOT_STORING_FLAG = 2;
    private static final int DEFERRING_FLAG = 4;
    private static final int STARTED_STALE_FLAG = 8;

    static RangeReport decode(WireReader reader) {
        ProcessRef process = ProcessRef.decode(reader);
        RangeRecord record = RangeRecord.decode(reader);
        boolean voting = reader.readBoolean();
        int flags = reader.readVarInt(ACCEPTED_FLAG | NOT_STORING_FLAG | DEFERRING_FLAG | STARTED_STALE_FLAG);
        return new RangeReport(
                process,
                record,
                voting,
                (flags & ACCEPTED_FLAG) != 0,
                (flags & NOT_STORING_FLAG) == 0,
                (flags & DEFERRING_FLAG) != 0,
                (flags & STARTED_STALE_FLAG) != 0);
    }

    public Stage getStage() {
        return record.stage();
    }

    public Role getRole() {
        return getStage().getRole();
    }

    public Entry getEntry(int rack) {
        return record.descriptor().getEntry(rack);
    }

    public boolean isVotingAndRecorded() {
        return voting && getStage() == Stage.RECORDED;
    }

    @Override
    public void encode(WireWriter writer) {
        process.encode(writer);
        record.encode(writer);
        writer.writeBoolean(voting);
        writer.writeByte((accepted ? ACCEPTED_FLAG : 0)
                | (storing ? 0 : NOT_STORING_FLAG)
                | (deferring ? DEFERRING_FLAG : 0)
                | (startedStale ? STARTED_STALE_FLAG : 0));
    }
}
