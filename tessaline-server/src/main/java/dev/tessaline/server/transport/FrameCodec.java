package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;

/**
 * The frames of a peer connection. A frame holds the messages of one loop turn; one without messages acknowledges
 * receipt.
 *
 * <pre>length:4 crc32c:4 ProcessStamp (255:1 featureLevel:1)? (type:1 bodyLength:4 body)*</pre>
 *
 * The length and the checksum each cover all bytes after themselves. The level is present from level 5 on.
 */
final class FrameCodec {
    /** A frame takes no further message once it has this size. */
    static final int TARGET_FRAME_BYTES = 48 << 10;

    static final int MAX_FRAME_BYTES = Transport.MAX_MESSAGE_BYTES + 2 * TARGET_FRAME_BYTES;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** No message has this type. */
    private static final int LEVEL_MARKER = 255;

    private FrameCodec() {}

    static void beginFrame(WireWriter frame, ProcessStamp stamp, FeatureLevel level) {
        frame.truncate(0);
        frame.writeLong(0);
        stamp.encode(frame);
        if (level.isAtLeast(FeatureLevel.LEVEL_5)) {
            frame.writeByte(LEVEL_MARKER);
            level.encode(frame);
        }
    }

    static void appendMessage(WireWriter frame, Message message) {
        frame.writeByte(message.getType());
        frame.writeInt(0);
        int bodyOffset = frame.size();
        int earlierBytes = frame.getTotalSize();
        message.encode(frame);
        frame.setInt(bodyOffset - Integer.BYTES, frame.getTotalSize() - earlierBytes);
    }

    static void finishFrame(WireWriter frame) {
        frame.setInt(0, frame.getTotalSize() - Integer.BYTES);
        WireWriter.ExternalArray external = frame.findExternalArray();
        frame.setInt(
                Integer.BYTES,
                external == null ? computeChecksum(frame.getBuffer(), frame.size()) : computeChecksum(frame, external));
    }

    /** Verifies the frame in the first {@code length} bytes, dispatches its messages, and returns their count. */
    static int dispatchFrame(
            byte[] bytes,
            int length,
            MessageDispatcher dispatcher,
            BiFunction<ProcessStamp, FeatureLevel, Sender> senderFactory) {
        WireReader reader = new WireReader(bytes, 0, length);
        reader.skip(Integer.BYTES);
        if (reader.readInt() != computeChecksum(bytes, length)) {
            throw new WireFormatException("checksum mismatch in a frame of %d bytes".formatted(length));
        }
        ProcessStamp stamp = ProcessStamp.decode(reader);
        FeatureLevel level = FeatureLevel.LEVEL_4;
        if (reader.getRemainingBytes() > 0
                && Byte.toUnsignedInt(bytes[length - reader.getRemainingBytes()]) == LEVEL_MARKER) {
            reader.skip(1);
            level = FeatureLevel.decode(reader);
        }
        Sender sender = senderFactory.apply(stamp, level);
        dispatcher.reportSender(sender);
        int messageCount = 0;
        for (; reader.getRemainingBytes() > 0; messageCount++) {
            dispatcher.dispatch(sender, reader.readByte(), reader.readSlice(reader.readInt()));
        }
        return messageCount;
    }

    /** Returns the id of the process that sent {@code frame}, which must have passed {@link #dispatchFrame}. */
    static long getProcessId(byte[] frame) {
        return ProcessStamp.decode(new WireReader(frame, HEADER_BYTES, frame.length - HEADER_BYTES))
                .processId();
    }

    private static int computeChecksum(WireWriter frame, WireWriter.ExternalArray external) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame.getBuffer(), HEADER_BYTES, external.offset() - HEADER_BYTES);
        checksum.update(external.bytes());
        checksum.update(frame.getBuffer(), external.offset(), frame.size() - external.offset());
        return (int) checksum.getValue();
    }

    private static int computeChecksum(byte[] frame, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame, HEADER_BYTES, length - HEADER_BYTES);
        return (int) checksum.getValue();
    }
}
