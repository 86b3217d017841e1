package dev.tessaline.server.resp.limits;

import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.ProtocolException;
import dev.tessaline.server.resp.protocol.RequestParser;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the queued input of one connection, and waits while the client buffers have no room for it. Confined to its loop. */
public final class RequestReader {
    private static final long MAX_POLL_COUNT = AdmissionQueue.MAX_WAIT.dividedBy(BufferBudget.POLL_INTERVAL);

    private final InputQueue inputs;
    private final RequestParser parser;
    private final EventLoop loop;
    private final Runnable onReadable;
    private int pollCount;
    private boolean pollScheduled;

    /** {@code onReadable} runs when {@link #canReadRequest} becomes true without new input. */
    public RequestReader(BufferBudget budget, BufferBudget.Account account, EventLoop loop, Runnable onReadable) {
        this.inputs = new InputQueue(budget);
        this.parser = new RequestParser(account);
        this.loop = loop;
        this.onReadable = onReadable;
    }

    /** Takes ownership of {@code bytes}. */
    public void addInput(ByteBuf bytes, long arrivalNanos) {
        inputs.add(bytes, arrivalNanos);
    }

    public void discardInput() {
        inputs.clear();
        parser.discardPartialRequest();
    }

    public boolean hasInput() {
        return !inputs.isEmpty();
    }

    public boolean hasPartialRequest() {
        return parser.hasPartialRequest();
    }

    public boolean canReadAhead() {
        return !parser.isAwaitingMemory() && inputs.canReadAhead();
    }

    public boolean canReadRequest() {
        return !pollScheduled && hasInput();
    }

    /** Returns when the input of the next {@link #readRequest} arrived. */
    public long getArrivalNanos() {
        return inputs.getFirstArrivalNanos();
    }

    /**
     * Parses up to one buffer of input. Returns the arguments of the next request, or null if it is incomplete.
     *
     * @throws CommandException if the request does not fit; parsing may continue
     */
    public @Nullable List<byte[]> readRequest(boolean authenticated) throws ProtocolException {
        if (parser.isAwaitingMemory()) {
            pollForMemory();
            return null;
        }
        pollCount = 0;
        try {
            return parser.readRequest(inputs.getFirstBytes(), authenticated);
        } finally {
            inputs.removeFirstIfConsumed();
        }
    }

    private void pollForMemory() {
        parser.resume(pollCount++ >= MAX_POLL_COUNT);
        pollScheduled = parser.isAwaitingMemory();
        if (pollScheduled) {
            loop.schedule(BufferBudget.POLL_INTERVAL, () -> {
                pollScheduled = false;
                onReadable.run();
            });
        }
    }
}
