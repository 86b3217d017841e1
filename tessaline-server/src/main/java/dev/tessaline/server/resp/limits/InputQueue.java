package dev.tessaline.server.resp.limits;

import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.protocol.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The bytes that a client has sent and that are not parsed yet, with their arrival times. Confined to the connection's loop.
 *
 * <p>Input that the parser is not ready for stays in the socket buffer, which costs no copy. Only while the parser stands still does the
 * connection read ahead, because commands that wait behind a timeout need their arrival times.
 */
public final class InputQueue {
    private static final int MAX_READ_AHEAD_BYTES = 1 << 20;
    private static final int MIN_PIPELINE_BYTES = 2 << 10;
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(150);
    private static final int INPUT_OVERHEAD_BYTES = 128;

    private final BufferBudget budget;
    private long copiedBytes;
    private Queue<Input> inputs = new ArrayDeque<>(2);

    private final EventLoop loop;
    private final Runnable onStall;
    private boolean checkScheduled;
    private boolean parsedSinceCheck;
    private boolean standingStill;
    private boolean readAheadEnabled;

    private record Input(ByteBuf bytes, long arrivalNanos, long earliestSendNanos, int reservedBytes) {}

    /** {@code onStall} runs when {@link #canReadAhead} may have become true. */
    public InputQueue(BufferBudget budget, EventLoop loop, Runnable onStall) {
        this.loop = loop;
        this.onStall = onStall;
        this.budget = budget;
    }

    /** Takes ownership of {@code bytes}. Behind other input they move to the heap, where the budget bounds them. */
    public void add(ByteBuf bytes, long arrivalNanos, long earliestSendNanos) {
        if (inputs.isEmpty()) {
            inputs.add(new Input(bytes, arrivalNanos, earliestSendNanos, 0));
            return;
        }
        Input copy = new Input(
                Unpooled.copiedBuffer(bytes),
                arrivalNanos,
                earliestSendNanos,
                bytes.readableBytes() + INPUT_OVERHEAD_BYTES);
        bytes.release();
        copiedBytes += copy.reservedBytes;
        budget.addReadAheadBytes(copy.reservedBytes);
        inputs.add(copy);
    }

    /** Replaces {@code bytes} by a copy, if they are still queued, so that the caller can reuse them. */
    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the content.
    public void copySharedInput(ByteBuf bytes) {
        Input first = inputs.peek();
        if (first != null && first.bytes == bytes) {
            // The copy keeps both indexes, since canReadAhead depends on the original length.
            ByteBuf copy = bytes.copy(0, bytes.writerIndex()).readerIndex(bytes.readerIndex());
            inputs.remove().bytes.release();
            inputs.add(new Input(copy, first.arrivalNanos, first.earliestSendNanos, 0));
        }
    }

    public boolean isEmpty() {
        return inputs.isEmpty();
    }

    /** Allows reading ahead from now on, whether or not the parser stands still. */
    public void enableReadAhead() {
        readAheadEnabled = true;
    }

    public boolean hasRoomForReadAhead() {
        return copiedBytes < MAX_READ_AHEAD_BYTES && budget.hasRoomForReadAhead();
    }

    public boolean canReadAhead() {
        if (standingStill || readAheadEnabled) {
            return hasRoomForReadAhead();
        }
        // The client of a single short command sends nothing more, so it is not worth suspending the socket.
        if (inputs.size() == 1 && getFirstBytes().writerIndex() < MIN_PIPELINE_BYTES) {
            return true;
        }
        scheduleStallCheck();
        return false;
    }

    public ByteBuf getFirstBytes() {
        return inputs.element().bytes;
    }

    public long getFirstArrivalNanos() {
        return inputs.element().arrivalNanos;
    }

    public long getFirstEarliestSendNanos() {
        return inputs.element().earliestSendNanos;
    }

    /** Call it after each step of the parser. */
    public void removeFirstIfConsumed() {
        parsedSinceCheck = true;
        standingStill = false;
        if (!getFirstBytes().isReadable()) {
            removeFirst();
        }
    }

    /** Frees the capacity that the queue needed earlier. */
    public void trimQueue() {
        inputs = new ArrayDeque<>(inputs);
    }

    public void clear() {
        while (!inputs.isEmpty()) {
            removeFirst();
        }
    }

    private void scheduleStallCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            parsedSinceCheck = false;
            loop.schedule(STALL_CHECK_INTERVAL, () -> {
                checkScheduled = false;
                standingStill = !parsedSinceCheck;
                onStall.run();
            });
        }
    }

    private void removeFirst() {
        Input input = inputs.remove();
        input.bytes.release();
        if (input.reservedBytes > 0) {
            copiedBytes -= input.reservedBytes;
            budget.addReadAheadBytes(-input.reservedBytes);
        }
    }
}
