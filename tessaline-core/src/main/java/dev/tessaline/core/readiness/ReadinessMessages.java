package dev.tessaline.core.readiness;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Padded;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The calls of this package. */
final class ReadinessMessages {
    /**
     * Asks the receiver to ping the sender at its advertised address, also over a connection if the request is true. A
     * reply comes only after success, and tells whether the receiver has finished its own start.
     */
    static final RpcMethod<Flag, Flag> PING_BACK = new RpcMethod<>(37, Lane.DATAGRAM, Flag::decode, Flag::decode);

    static final RpcMethod<Empty, Empty> DATAGRAM_PING =
            new RpcMethod<>(38, Lane.DATAGRAM, Empty::decode, Empty::decode);
    static final RpcMethod<Empty, Empty> CONNECTION_PING =
            new RpcMethod<>(39, Lane.CONTROL, Empty::decode, Empty::decode);

    /** Asks for the receiver's last sample, over a connection as requests travel. */
    static final RpcMethod<Empty, LoadSample> GET_LOAD =
            new RpcMethod<>(41, Lane.CONTROL, Empty::decode, LoadSample::decode);

    /** Like {@link #GET_LOAD}, for a node whose requests fail. */
    static final RpcMethod<Padded<Empty>, Padded<LoadSample>> GET_PADDED_LOAD = new RpcMethod<>(
            44, Lane.CONTROL, Padded.createDecoder(Empty::decode), Padded.createDecoder(LoadSample::decode));

    private ReadinessMessages() {}

    /** A request or reply of one boolean. */
    record Flag(boolean value) implements Encodable {
        static Flag decode(WireReader reader) {
            return new Flag(reader.readBoolean());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(value);
        }
    }
}
