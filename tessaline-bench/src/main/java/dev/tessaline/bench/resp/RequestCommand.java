package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Request;
import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import dev.tessaline.core.ring.NodeAddress;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of the generator's requests as a RESP command, across its redirects. Confined to the event loop of its session. */
final class RequestCommand implements ReplyHandler {
    private static final byte[] GET = encodeText("GET");
    private static final byte[] MGET = encodeText("MGET");
    private static final byte[] SET = encodeText("SET");
    private static final byte[] SETNEWER = encodeText("SETNEWER");
    private static final byte[] EX = encodeText("EX");
    private static final byte[] DEL = encodeText("DEL");
    private static final byte[] OK_REPLY = encodeText("+OK\r\n");
    /** The errors that promise "not applied". The checker holds the server to that promise. */
    private static final List<String> REFUSAL_CODES =
            List.of("NOQUORUM", "OVERLOADED", "NOTREADY", "TRYAGAIN", "CLUSTERDOWN", "MOVED", "UNREACHABLE");

    private static final int MAX_REDIRECT_COUNT = 5;
    /** Event times follow the monotonic clock, so that they never fall. */
    private static final long UNIX_OFFSET_MILLIS = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

    private final Request request;
    private final byte[] firstKey;
    private final RoutingSession session;
    private int redirectCount;

    RequestCommand(Request request, RoutingSession session) {
        this.request = request;
        this.firstKey = request.encodeKey(0);
        this.session = session;
    }

    byte[] getFirstKey() {
        return firstKey;
    }

    /** Records that the command is about to be sent to {@code target}. */
    void beginAttempt(String target) {
        if (redirectCount == 0) {
            request.begin(target);
        } else {
            request.setTarget(target);
        }
    }

    void writeTo(CommandBuffer output) {
        if (request.getType().isRead()) {
            writePrefix(output, request.getKeyCount() == 1 ? GET : MGET, request.getKeyCount());
            for (int index = 1; index < request.getKeyCount(); index++) {
                output.writeArgument(request.encodeKey(index));
            }
        } else if (request.getType() == OperationType.DELETE) {
            writePrefix(output, DEL, 1);
        } else if (isReport()) {
            // A write that begins after another has ended has a later event time, so the key is a linearizable
            // register.
            long eventTimeMillis = UNIX_OFFSET_MILLIS + System.nanoTime() / 1_000_000 + request.getValueId();
            writePrefix(output, SETNEWER, 5);
            output.writeArgument(encodeText(Long.toString(eventTimeMillis)));
            output.writeValue(request);
            output.writeArgument(EX);
            output.writeArgument(encodeText(
                    Long.toString(session.getSettings().reportTimeToLive().toSeconds())));
        } else {
            writePrefix(output, SET, 2);
            output.writeValue(request);
        }
    }

    @Override
    public int measureExpectedReply(ByteBuf input) {
        byte[] bytes = input.array();
        int offset = input.readerIndex();
        if (request.getType().isRead()) {
            return ValueReplies.measureReply(bytes, offset, input.writerIndex(), request.getKeyCount());
        }
        boolean acknowledged = request.getType() == OperationType.WRITE
                && input.readableBytes() >= OK_REPLY.length
                && Arrays.equals(bytes, offset, offset + OK_REPLY.length, OK_REPLY, 0, OK_REPLY.length);
        return acknowledged ? OK_REPLY.length : 0;
    }

    @Override
    public void handleExpectedReply(byte[] bytes, int offset) {
        if (request.getType().isRead()) {
            ValueReplies.completeRead(bytes, offset, request);
        } else {
            request.completeWrite();
        }
    }

    @Override
    public void handleReply(RespReply reply) {
        switch (reply) {
            case RespReply.Failure(String text) -> handleError(text);
            case RespReply.Status _ when request.getType() == OperationType.WRITE -> request.completeWrite();
            case RespReply.Count _ when request.getType() == OperationType.DELETE -> request.completeWrite();
            // A reply of the wrong shape yields empty values, which the checker reports as corrupt.
            case RespReply _
            when request.getType().isRead() ->
                request.completeRead(Collections.<byte @Nullable []>nCopies(request.getKeyCount(), new byte[0]));
            default -> request.fail(Outcome.UNCERTAIN, "PROTOCOL unexpected reply " + reply);
        }
    }

    private void handleError(String text) {
        if (text.startsWith("MOVED ")
                && session.getSettings().followsRedirects()
                && redirectCount < MAX_REDIRECT_COUNT) {
            redirectCount++;
            session.redirect(this, NodeAddress.parse(text.substring(text.lastIndexOf(' ') + 1)));
            return;
        }
        // A node may apply a report before it redirects it.
        boolean possiblyApplied = isReport() && (redirectCount > 0 || text.startsWith("MOVED "));
        boolean refused = !possiblyApplied && REFUSAL_CODES.stream().anyMatch(text::startsWith);
        request.fail(refused ? Outcome.REFUSED : Outcome.UNCERTAIN, text);
        session.recordError();
    }

    private boolean isReport() {
        return request.getType() == OperationType.WRITE
                && !session.getSettings().reportTimeToLive().isZero();
    }

    private void writePrefix(CommandBuffer output, byte[] name, int argumentCount) {
        output.beginCommand(1 + argumentCount);
        output.writeArgument(name);
        output.writeArgument(firstKey);
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
