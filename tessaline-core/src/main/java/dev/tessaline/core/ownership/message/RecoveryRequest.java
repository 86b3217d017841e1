package dev.tessaline.core.ownership.message;

import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * An operator's acceptance of the losses in {@code ranges} up to the time at which the members ran {@code processes}.
 *
 * @param processes empty between members below feature level 5, and then encoded as no field
 */
public record RecoveryRequest(RangeSet ranges, List<ProcessRef> processes) implements Encodable {
    public static RecoveryRequest decode(WireReader reader) {
        return new RecoveryRequest(
                RangeSet.decode(reader),
                reader.getRemainingBytes() == 0 ? List.of() : reader.readList(ProcessRef::decode));
    }

    @Override
    public void encode(WireWriter writer) {
        ranges.encode(writer);
        if (!processes.isEmpty()) {
            writer.writeList(processes);
        }
    }
}
