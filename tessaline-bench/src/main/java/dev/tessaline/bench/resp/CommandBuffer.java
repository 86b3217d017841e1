package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;

/** Encodes commands into a reused array, which costs less than a bounds-checked buffer write per token. */
final class CommandBuffer {
    private static final int INITIAL_CAPACITY_BYTES = 2 << 10;
    /** The type byte, the digits of an int, and two line ends. */
    private static final int MAX_FRAMING_BYTES = 15;

    private byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
    private int length;

    boolean isEmpty() {
        return length == 0;
    }

    void beginCommand(int argumentCount) {
        writeHeader('*', argumentCount, 0);
    }

    void writeArgument(byte[] argument) {
        writeHeader('$', argument.length, argument.length);
        System.arraycopy(argument, 0, bytes, length, argument.length);
        endLine(argument.length);
    }

    void writeValue(Request request) {
        int sizeBytes = request.computeValueSize();
        writeHeader('$', sizeBytes, sizeBytes);
        request.writeValue(bytes, length);
        endLine(sizeBytes);
    }

    /** Returns the commands and empties this buffer. */
    ByteBuf drain(ByteBufAllocator allocator) {
        ByteBuf commands = allocator.directBuffer(length).writeBytes(bytes, 0, length);
        length = 0;
        return commands;
    }

    private void writeHeader(char type, int number, int payloadBytes) {
        if (bytes.length - length < payloadBytes + MAX_FRAMING_BYTES) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * length, length + payloadBytes + MAX_FRAMING_BYTES));
        }
        bytes[length++] = (byte) type;
        int digitCount = 1;
        for (int rest = number; rest >= 10; rest /= 10) {
            digitCount++;
        }
        for (int index = digitCount - 1, rest = number; index >= 0; index--, rest /= 10) {
            bytes[length + index] = (byte) ('0' + rest % 10);
        }
        endLine(digitCount);
    }

    private void endLine(int lineBytes) {
        length += lineBytes + 2;
        bytes[length - 2] = '\r';
        bytes[length - 1] = '\n';
    }
}
