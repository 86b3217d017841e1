package dev.tessaline.server.resp.connection;

import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.resp.protocol.SpillFile;
import java.time.Duration;

/**
 * Moves an incomplete request or unread replies to the {@link SpillFile}, so that nobody waits for memory that only this client can
 * free. That happens if the client is slow while the buffers are scarce, or if its own pipeline is blocked because it reads nothing
 * before it has sent everything. Confined to the connection's loop.
 */
final class SlowClientMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    /** A client is slow if it would need more intervals than this to transfer what its connection holds. */
    private static final int MAX_TRANSFER_INTERVALS = 2;

    /** The replies of one blocked pipeline take at most this part of the file. */
    private static final int MAX_PIPELINE_DIVISOR = 4;

    private final ClientConnection connection;
    private final BufferBudget budget;
    private final SpillFile file;
    private final RequestReader reader;
    private final ReplyWriter writer;
    private boolean checkScheduled;
    private boolean readsSlowly;
    private boolean readsNothing;

    SlowClientMonitor(ServerState server, ClientConnection connection, RequestReader reader, ReplyWriter writer) {
        this.connection = connection;
        this.budget = server.getBudget();
        this.file = server.getSpillFile();
        this.reader = reader;
        this.writer = writer;
    }

    /** Call it whenever the connection has run. */
    void finishSlice() {
        if (!writer.hasBacklog()) {
            readsSlowly = false;
            readsNothing = false;
        } else if ((readsSlowly && budget.isScarce()) || (mayGrowPipeline() && connection.isInputBlocked())) {
            writer.spillBacklog();
        }
        if (!checkScheduled && (writer.hasBacklog() || reader.hasReservedRequest())) {
            scheduleCheck();
        }
    }

    /** Returns whether the spilled replies allow another command. A client that reads is paced by them instead. */
    boolean allowsNextCommand() {
        return writer.getSpilledBytes() == 0 || mayGrowPipeline();
    }

    /** Returns whether the connection has replies in the file, and may add none for the sake of its pipeline. */
    boolean isAtSpillLimit() {
        return writer.getSpilledBytes() > 0 && !hasRoomForPipeline();
    }

    private boolean mayGrowPipeline() {
        return readsNothing && connection.getSession().isAuthenticated() && hasRoomForPipeline();
    }

    private boolean hasRoomForPipeline() {
        return writer.getSpilledBytes() < file.getMaxBytes() / MAX_PIPELINE_DIVISOR && file.acceptsGrowingData();
    }

    private void scheduleCheck() {
        checkScheduled = true;
        boolean hadBacklog = writer.hasBacklog();
        long startWrittenBytes = writer.getWrittenBytes();
        long startReceivedBytes = reader.getReceivedBytes();
        long startRequestCount = reader.hasReservedRequest() ? connection.getRequestCount() : -1;
        connection.getLoop().schedule(CHECK_INTERVAL, () -> {
            checkScheduled = false;
            long writtenBytes = writer.getWrittenBytes() - startWrittenBytes;
            readsSlowly = hadBacklog
                    && MAX_TRANSFER_INTERVALS * writtenBytes
                            < connection.getAccount().getUsedBytes();
            readsNothing = hadBacklog && writtenBytes == 0;
            if (connection.getRequestCount() == startRequestCount
                    && MAX_TRANSFER_INTERVALS * (reader.getReceivedBytes() - startReceivedBytes)
                            < reader.getReservedBytes()
                    && budget.isScarce()) {
                reader.spillPartialRequest();
            }
            connection.scheduleProgress();
        });
    }
}
