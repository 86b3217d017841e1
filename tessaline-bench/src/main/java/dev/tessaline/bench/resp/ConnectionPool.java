package dev.tessaline.bench.resp;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * One thread's connections to one node, opened on demand, and the requests that wait for one of them. The generator's
 * in-flight limit bounds that queue. Confined to its event loop.
 */
final class ConnectionPool {
    private static final long RECONNECT_DELAY_NANOS = 100_000_000;

    private final EventLoop loop;
    private final NodeAddress address;
    private final String target;
    private final RespSettings settings;
    private final List<RespConnection> connections = new ArrayList<>();
    private final Queue<RequestCommand> waitingRequests = new ArrayDeque<>();
    private long nextConnectNanos = System.nanoTime();
    private int nextIndex;

    ConnectionPool(EventLoop loop, NodeAddress address, RespSettings settings) {
        this.loop = loop;
        this.address = address;
        this.target = address.toString();
        this.settings = settings;
    }

    void enqueue(RequestCommand command) {
        waitingRequests.add(command);
    }

    /** Transmits as many waiting requests as the connections have capacity for. */
    void flush() {
        if (connections.removeIf(RespConnection::isClosed)) {
            nextConnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
        }
        if (waitingRequests.isEmpty()) {
            return;
        }
        if (System.nanoTime() - nextConnectNanos >= 0) {
            openMissingConnections();
        } else if (connections.stream().noneMatch(RespConnection::isReady)) {
            failWaitingRequests();
        }
        if (connections.size() > 1 && isPipelined()) {
            // Replies are ordered, so a request behind a slow one would be slow too, and constrain the history less.
            connections.forEach(connection -> sendWaitingRequests(connection, 1));
        }
        for (int count = 0; count < connections.size() && !waitingRequests.isEmpty(); count++) {
            nextIndex = (nextIndex + 1) % connections.size();
            sendWaitingRequests(connections.get(nextIndex), settings.pipelineDepth());
        }
    }

    private void sendWaitingRequests(RespConnection connection, int maxPendingCount) {
        while (connection.isReady() && connection.getPendingCount() < maxPendingCount && !waitingRequests.isEmpty()) {
            RequestCommand command = waitingRequests.remove();
            command.beginAttempt(target);
            connection.send(command);
        }
        connection.flush();
    }

    private void openMissingConnections() {
        while (connections.size() < settings.connectionsPerThread()
                && (!isPipelined() || countUnusedConnections() < waitingRequests.size())) {
            connections.add(RespConnection.open(loop, address, settings, this::flush));
        }
    }

    /** Unpipelined connections stand for separate clients, so all of them are opened, and used in turn. */
    private boolean isPipelined() {
        return settings.pipelineDepth() > 1;
    }

    private long countUnusedConnections() {
        return connections.stream()
                .filter(connection -> !connection.isReady() || connection.getPendingCount() == 0)
                .count();
    }

    private void failWaitingRequests() {
        while (!waitingRequests.isEmpty()) {
            RequestCommand command = waitingRequests.remove();
            command.beginAttempt(target);
            command.handleReply(new RespReply.Failure("UNREACHABLE the request was not sent"));
        }
    }
}
