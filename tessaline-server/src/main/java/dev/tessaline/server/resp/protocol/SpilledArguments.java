package dev.tessaline.server.resp.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one request in the {@link SpillFile}, each as its length and its bytes. One write or read runs at a time. Confined
 * to the connection's loop.
 */
final class SpilledArguments {
    private final SpillFile.ByteQueue queue;
    private final Runnable onProgress;
    private @Nullable ByteBuf unwrittenBytes;
    private @Nullable List<byte[]> loadedArguments;
    private boolean busy;
    private boolean failed;

    /** {@code onProgress} runs when {@link #isBusy} has become false. */
    SpilledArguments(SpillFile.ByteQueue queue, Runnable onProgress) {
        this.queue = queue;
        this.onProgress = onProgress;
    }

    boolean isBusy() {
        return busy;
    }

    boolean hasFailed() {
        return failed;
    }

    /** Returns the result of {@link #load}, once it has succeeded. */
    @Nullable
    List<byte[]> findLoadedArguments() {
        return loadedArguments;
    }

    /** Makes sure that the file has space for {@code totalBytes} of this request. */
    boolean tryReserve(long totalBytes) {
        return totalBytes <= queue.getReservedBytes() || queue.tryReserve(totalBytes - queue.getReservedBytes());
    }

    /** Empties {@code arguments}, whose last one lacks {@code missingBytes}. {@code onFreed} runs when their heap is free. */
    void moveFrom(Arguments arguments, int missingBytes, Runnable onFreed) {
        List<byte[]> arrays = List.copyOf(arguments.asList());
        arguments.clear();
        busy = true;
        queue.write(
                stream -> {
                    var output = new DataOutputStream(new BufferedOutputStream(stream));
                    for (int index = 0; index < arrays.size(); index++) {
                        byte[] array = arrays.get(index);
                        output.writeInt(array.length);
                        output.write(array, 0, array.length - (index == arrays.size() - 1 ? missingBytes : 0));
                    }
                    output.flush();
                },
                succeeded -> {
                    onFreed.run();
                    finishAction(succeeded);
                });
    }

    /** Appends an argument of {@code length} bytes, which the caller then fills. */
    void addArgument(int length) {
        getUnwrittenBytes().writeInt(length);
    }

    void fillLastArgument(ByteBuf input, int byteCount) {
        getUnwrittenBytes().writeBytes(input, byteCount);
    }

    /** Starts to write what was added since the last call. */
    void flush() {
        ByteBuf bytes = unwrittenBytes;
        if (bytes != null) {
            unwrittenBytes = null;
            busy = true;
            queue.write(stream -> bytes.readBytes(stream, bytes.readableBytes()), this::finishAction);
        }
    }

    /** Starts to read all {@code argumentCount} arguments, for which the caller has reserved the heap. */
    void load(int argumentCount) {
        List<byte[]> arrays = new ArrayList<>();
        busy = true;
        queue.read(
                stream -> {
                    var input = new DataInputStream(new BufferedInputStream(stream));
                    while (arrays.size() < argumentCount) {
                        arrays.add(new byte[input.readInt()]);
                        input.readFully(arrays.getLast());
                    }
                },
                succeeded -> {
                    loadedArguments = succeeded ? arrays : null;
                    finishAction(succeeded);
                });
    }

    void close() {
        queue.close();
    }

    private ByteBuf getUnwrittenBytes() {
        if (unwrittenBytes == null) {
            unwrittenBytes = Unpooled.buffer();
        }
        return unwrittenBytes;
    }

    private void finishAction(boolean succeeded) {
        busy = false;
        failed |= !succeeded;
        onProgress.run();
    }
}
