package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import java.util.function.Function;

/** A request-reply exchange: its message type, its lane and the decoders of both directions. */
public record RpcMethod<Q extends Encodable, R extends Encodable>(
        int type, Lane lane, Function<WireReader, Q> requestDecoder, Function<WireReader, R> replyDecoder) {
    /** A server answers on the lane of the request, whichever that is. */
    public RpcMethod<Q, R> withLane(Lane newLane) {
        return new RpcMethod<>(type, newLane, requestDecoder, replyDecoder);
    }
}
