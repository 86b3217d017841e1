package dev.tessaline.server.resp.limits;

import dev.tessaline.server.resp.protocol.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The bytes that a client has sent and that are not parsed yet, with their arrival times. Confined to the connection's loop.
 *
 * <p>A connection reads ahead of its parser, because the arrival time of bytes in the socket buffer is unknown.
 */
public final class InputQueue {
    private static final int MAX_READ_AHEAD_BYTES = 1 << 20;
    private static final int INPUT_OVERHEAD_BYTES = 128;

    private final BufferBudget budget;
    private final BufferBudget.Account account;
    private final Queue<Input> inputs = new ArrayDeque<>(2);

    private record Input(ByteBuf bytes, long arrivalNanos, int reservedBytes) {}

    public InputQueue(BufferBudget budget) {
        this.budget = budget;
        this.account = budget.openAccount();
    }

    /** Takes ownership of {@code bytes}. Behind other input they move to the heap, where the budget bounds them. */
    public void add(ByteBuf bytes, long arrivalNanos) {
        if (inputs.isEmpty()) {
            inputs.add(new Input(bytes, arrivalNanos, 0));
            return;
        }
        Input copy =
                new Input(Unpooled.copiedBuffer(bytes), arrivalNanos, bytes.readableBytes() + INPUT_OVERHEAD_BYTES);
        bytes.release();
        account.reserve(copy.reservedBytes);
        inputs.add(copy);
    }

    public boolean isEmpty() {
        return inputs.isEmpty();
    }

    public boolean canReadAhead() {
        return account.getUsedBytes() < MAX_READ_AHEAD_BYTES && !budget.isOverQuarterFull();
    }

    public ByteBuf getFirstBytes() {
        return inputs.element().bytes;
    }

    public long getFirstArrivalNanos() {
        return inputs.element().arrivalNanos;
    }

    public void removeFirstIfConsumed() {
        if (!getFirstBytes().isReadable()) {
            removeFirst();
        }
    }

    public void clear() {
        while (!inputs.isEmpty()) {
            removeFirst();
        }
    }

    private void removeFirst() {
        Input input = inputs.remove();
        input.bytes.release();
        account.release(input.reservedBytes);
        account.returnSurplus();
    }
}
