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
 */
public record RangeReport(ProcessRef process, RangeRecord record, boolean voting, boolean accepted)
        implements Encodable {
    static RangeReport decode(WireReader reader) {
        return new RangeReport(
                ProcessRef.decode(reader), RangeRecord.decode(reader), reader.readBoolean(), reader.readBoolean());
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
        writer.writeBoolean(accepted);
    }
}
