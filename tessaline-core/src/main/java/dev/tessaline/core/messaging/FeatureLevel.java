package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A set of wire and disk formats. A cluster has one level: the lowest that all its members support. It is never
 * lowered.
 *
 * <p>Members learn of a raised level at different times. So a node reads every format up to {@link #LATEST} at any
 * time, and writes a format only once {@link LocalProcess#isActive} holds for its level. It does hold for whatever a
 * member has sent: see {@link MessageDispatcher#deferHigherLevels}.
 */
public enum FeatureLevel implements Encodable {
    /** The formats of release 0.3.0, in which a blank process also looks for a cluster. */
    LEVEL_1(1),
    /** The formats of release 0.4.0. */
    LEVEL_2(2),
    /** The formats of release 0.5.0. */
    LEVEL_3(3),
    /** The formats of release 0.6.0. */
    LEVEL_4(4),
    /** The formats of release 0.7.0, in which a record may have a header extension and a promise. */
    LEVEL_5(5),
    /** The formats that follow release 0.7.0. */
    LEVEL_6(6);

    /** The highest level that this release supports. */
    public static final FeatureLevel LATEST = LEVEL_6;

    /** The lowest level at which a process of this release is a member. It opens directories of lower levels too. */
    public static final FeatureLevel OLDEST_SERVED = LEVEL_4;

    /** The lowest level at which a proxy serves. */
    public static final FeatureLevel OLDEST_FOR_PROXIES = LEVEL_5;

    /** What an operator does with a cluster below {@link #OLDEST_SERVED}. */
    public static final String OLD_CLUSTER_REMEDY =
            "upgrade every member to 0.6.0 first, or stop all nodes and then start them with this release";

    private final int number;

    FeatureLevel(int number) {
        this.number = number;
    }

    public static FeatureLevel fromNumber(int number) {
        for (FeatureLevel level : values()) {
            if (level.number == number) {
                return level;
            }
        }
        throw new WireFormatException("this release supports feature levels 1 to %d, got %d; upgrade this node"
                .formatted(LATEST.number, number));
    }

    public static FeatureLevel decode(WireReader reader) {
        return fromNumber(reader.readByte());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeByte(number);
    }

    public int getNumber() {
        return number;
    }

    public boolean isAtLeast(FeatureLevel other) {
        return number >= other.number;
    }
}
