package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Request;
import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Translates between the generator's requests and RESP commands. */
final class RequestCommands {
    private static final byte[] GET = "GET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] MGET = "MGET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] SET = "SET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] DEL = "DEL".getBytes(StandardCharsets.US_ASCII);
    /** The errors that promise "not applied". The checker holds the server to that promise. */
    private static final List<String> REFUSAL_CODES =
            List.of("NOQUORUM", "OVERLOADED", "NOTREADY", "TRYAGAIN", "CLUSTERDOWN", "MOVED");

    private RequestCommands() {}

    static void sendRequest(Request request, RespConnection connection) {
        Consumer<RespReply> handler = reply -> completeRequest(request, reply);
        switch (request.getType()) {
            case WRITE -> connection.send(handler, SET, request.encodeKey(0), request.encodeValue());
            case DELETE -> connection.send(handler, DEL, request.encodeKey(0));
            case READ, FINAL_READ -> {
                byte[][] arguments = new byte[request.getKeyCount() + 1][];
                arguments[0] = request.getKeyCount() == 1 ? GET : MGET;
                for (int index = 0; index < request.getKeyCount(); index++) {
                    arguments[index + 1] = request.encodeKey(index);
                }
                connection.send(handler, arguments);
            }
        }
    }

    private static void completeRequest(Request request, RespReply reply) {
        switch (reply) {
            case RespReply.Failure(String text) ->
                request.fail(
                        REFUSAL_CODES.stream().anyMatch(text::startsWith) ? Outcome.REFUSED : Outcome.UNCERTAIN, text);
            case RespReply.Status _ when request.getType() == OperationType.WRITE -> request.completeWrite();
            case RespReply.Count _ when request.getType() == OperationType.DELETE -> request.completeWrite();
            case RespReply _
            when request.getType().isRead() -> request.completeRead(extractValues(reply, request.getKeyCount()));
            default -> request.fail(Outcome.UNCERTAIN, "PROTOCOL unexpected reply " + reply);
        }
    }

    /** A reply of the wrong shape yields empty values, which the checker reports as corrupt. */
    private static List<byte @Nullable []> extractValues(RespReply reply, int keyCount) {
        List<RespReply> elements =
                keyCount > 1 && reply instanceof RespReply.Array array ? array.elements() : List.of(reply);
        List<byte @Nullable []> values = new ArrayList<>(keyCount);
        for (int index = 0; index < keyCount; index++) {
            values.add(
                    elements.size() == keyCount && elements.get(index) instanceof RespReply.Bulk bulk
                            ? bulk.bytes()
                            : new byte[0]);
        }
        return values;
    }
}
