package dev.tessaline.server.resp.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Follows the record boundaries of a client's ciphertext, ahead of the TLS handler, which passes on nothing of an incomplete
 * record. Confined to the data loop of the channel.
 */
public final class TlsRecordTracker extends ChannelInboundHandlerAdapter {
    /** The content type, the version, and a length of two bytes. */
    private static final int HEADER_BYTES = 5;

    private int headerByteCount;
    private int lastHeaderBytes;
    private int remainingBodyBytes;
    private boolean receivedInput;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        receivedInput = true;
        int index = input.readerIndex();
        while (index < input.writerIndex()) {
            if (remainingBodyBytes > 0) {
                int skippedBytes = Math.min(remainingBodyBytes, input.writerIndex() - index);
                remainingBodyBytes -= skippedBytes;
                index += skippedBytes;
            } else {
                lastHeaderBytes = (lastHeaderBytes << Byte.SIZE) | input.getUnsignedByte(index++);
                if (++headerByteCount == HEADER_BYTES) {
                    headerByteCount = 0;
                    remainingBodyBytes = lastHeaderBytes & 0xFFFF;
                }
            }
        }
        context.fireChannelRead(message);
    }

    boolean hasPartialRecord() {
        return headerByteCount > 0 || remainingBodyBytes > 0;
    }

    /** Returns whether any bytes have arrived since the previous call. */
    boolean pollInput() {
        boolean result = receivedInput;
        receivedInput = false;
        return result;
    }
}
