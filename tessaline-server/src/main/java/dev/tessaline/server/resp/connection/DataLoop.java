package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.server.resp.diagnostics.HotKeyMonitor;
import dev.tessaline.server.resp.limits.OperationWindow;
import dev.tessaline.server.resp.limits.TurnScheduler;
import dev.tessaline.server.resp.limits.UpdateLimiter;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.transport.NettyEventLoop;
import java.util.LinkedHashSet;
import java.util.Set;

/** What the connections of one data loop share. Other threads use only {@code eventLoop} and {@code hotKeys}. */
public record DataLoop(
        int index,
        NettyEventLoop eventLoop,
        TurnScheduler scheduler,
        PauseDetector pauses,
        OperationWindow window,
        UpdateLimiter updates,
        RequestPool requestPool,
        ReplyEncoder encoder,
        LatencyRecorder latencies,
        HotKeyMonitor hotKeys,
        Set<ClientConnection> connections) {
    /** A value is sent to up to three peers, and each copy takes memory outside the client buffers. */
    private static final int WINDOW_DIVISOR = 4;

    static DataLoop create(
            int index,
            int loopCount,
            NettyEventLoop eventLoop,
            Clock clock,
            ClusterClock clusterClock,
            RespSettings settings) {
        long bufferBytes = settings.maxBufferedBytes() / loopCount;
        return new DataLoop(
                index,
                eventLoop,
                new TurnScheduler(eventLoop, clock),
                new PauseDetector(eventLoop, clock, clusterClock),
                new OperationWindow(bufferBytes / WINDOW_DIVISOR, settings.requestTimeout(), clock.getTimeNanos()),
                new UpdateLimiter(settings.requestTimeout()),
                new RequestPool(),
                new ReplyEncoder(),
                new LatencyRecorder(),
                new HotKeyMonitor(eventLoop, clock),
                new LinkedHashSet<>());
    }

    /** Sends the subscribed connections the changes of the slot map that are due. */
    public void pushMapChanges() {
        connections.forEach(ClientConnection::pushMapChanges);
    }

    boolean hasClusterClients() {
        return connections.stream().anyMatch(connection -> connection.getSession().followsSlotMap);
    }
}
