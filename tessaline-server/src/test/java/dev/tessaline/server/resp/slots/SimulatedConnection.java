package dev.tessaline.server.resp.slots;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.slots.Redirector.Decision;
import dev.tessaline.server.resp.slots.Redirector.Effect;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;

/** One connection to the cluster port of {@code node}, without sockets and in that node's simulated time. */
final class SimulatedConnection {
    final ClientSession session = new ClientSession(1, ClientSession.Access.DATA, new EmbeddedChannel(), 0);
    final Redirector redirector;
    final Queue<Command> unanswered = new ArrayDeque<>();
    private final ManualSlotHints node;
    private long commandCount;

    enum Outcome {
        SERVED,
        DELAYED,
        REDIRECTED,
        REFUSED
    }

    final class Command implements Redirector.DataCommand {
        final long sequenceNumber = commandCount++;
        final long arrivalNanos = node.nowNanos;
        final List<String> keys;
        Outcome outcome = Outcome.SERVED;
        long startNanos = arrivalNanos;
        long writtenNanos = Long.MAX_VALUE;
        /** The client address of the node whose cluster port the redirect names. */
        NodeAddress target;

        Command(List<String> keys) {
            this.keys = keys;
        }

        List<Integer> listSlots() {
            return keys.stream()
                    .map(SimulatedConnection::computeSlot)
                    .distinct()
                    .toList();
        }

        @Override
        public long getSequenceNumber() {
            return sequenceNumber;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public LongStream streamTokens() {
            return keys.stream().mapToLong(key -> KeyTokens.computeToken(key.getBytes(UTF_8)));
        }

        @Override
        public String toString() {
            return "%d on %s: %s, target %s".formatted(sequenceNumber, keys, outcome, target);
        }
    }

    SimulatedConnection(ManualSlotHints node) {
        this.node = node;
        this.redirector = new Redirector(node.hints, session);
    }

    static int computeSlot(String key) {
        return KeyTokens.computeSlot(key.getBytes(UTF_8));
    }

    Outcome runRead(String... keys) {
        return runCommand(false, keys).outcome;
    }

    Outcome runWrite(String... keys) {
        return runCommand(true, keys).outcome;
    }

    /** Sends a command, and reads all replies a microsecond later. */
    Command runCommand(boolean write, String... keys) {
        Command command = sendCommand(write, false, keys);
        writeReplies();
        return command;
    }

    Command sendCommand(boolean write, boolean hasLaterInput, String... keys) {
        Command command = new Command(List.of(keys));
        Effect singleKeyEffect = write ? Effect.WRITE : Effect.READ;
        Effect multiKeyEffect = write ? Effect.MULTI_KEY_WRITE : Effect.MULTI_KEY_READ;
        Decision decision = redirector.checkCommand(
                command,
                command.streamTokens().findFirst().orElseThrow(),
                keys.length == 1 ? singleKeyEffect : multiKeyEffect,
                unanswered.size(),
                hasLaterInput,
                node.nowNanos);
        switch (decision) {
            case Decision.Reject(String error) when error.startsWith("NOTREADY ") -> command.outcome = Outcome.REFUSED;
            case Decision.Reject(String error) -> {
                command.outcome = Outcome.REDIRECTED;
                NodeAddress endpoint = NodeAddress.parse(error.replace("MOVED " + computeSlot(keys[0]) + " ", ""));
                command.target = new NodeAddress(endpoint.host(), endpoint.port() - 3000);
            }
            case Decision.Delay(long endNanos) -> {
                command.outcome = Outcome.DELAYED;
                command.startNanos = endNanos;
                node.nowNanos = endNanos;
            }
            case null -> {}
        }
        if (!hasLaterInput) {
            redirector.endBatch();
        }
        unanswered.add(command);
        return command;
    }

    void writeReplies() {
        redirector.endBatch();
        while (!unanswered.isEmpty()) {
            Command command = unanswered.remove();
            redirector.recordWrittenReply(command.sequenceNumber, node.nowNanos);
            command.writtenNanos = node.nowNanos;
        }
        node.nowNanos += 1000;
    }
}
