package dev.tessaline.core.proxy;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * What a proxy tells the node whose view it follows. A node only displays it, and waits with a new feature level.
 *
 * @param rackName empty for a proxy outside the racks
 * @param supportedLevelNumber a number, because a later release names levels that this one does not know
 */
public record ProxyReport(long processId, String name, String rackName, int supportedLevelNumber, HealthReport health)
        implements Encodable {
    public ProxyReport {
        Member.checkName("name", name);
        if (!rackName.isEmpty()) {
            Member.checkName("rackName", rackName);
        }
        // The text reaches the terminal of an operator.
        if (health.toString().chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("health must have no control character");
        }
    }

    static ProxyReport decode(WireReader reader) {
        return new ProxyReport(
                reader.readLong(),
                reader.readString(),
                reader.readString(),
                reader.readByte(),
                HealthReport.decode(reader));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(processId);
        writer.writeString(name);
        writer.writeString(rackName);
        writer.writeByte(supportedLevelNumber);
        health.encode(writer);
    }
}
