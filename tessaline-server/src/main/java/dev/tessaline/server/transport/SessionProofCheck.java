package dev.tessaline.server.transport;

import dev.tessaline.core.wire.WireFormatException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.MessageDigest;
import java.util.List;

/** Passes on the input of a proxy's TLS session only if it starts with the proof that {@link Handshake} has derived. */
final class SessionProofCheck extends ByteToMessageDecoder {
    private final byte[] expectedProof;
    private boolean rejected;

    SessionProofCheck(byte[] expectedProof) {
        this.expectedProof = expectedProof;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (!rejected && input.readableBytes() < Handshake.PROOF_BYTES) {
            return;
        }
        rejected = rejected
                || !MessageDigest.isEqual(expectedProof, ByteBufUtil.getBytes(input.readSlice(Handshake.PROOF_BYTES)));
        if (rejected) {
            input.skipBytes(input.readableBytes());
            throw new WireFormatException("TLS session was not authenticated with this node's proxy secret");
        }
        context.pipeline().remove(this);
    }
}
