package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.protocol.BufferBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionSharesTest {
    private static final int BUFFER_BYTES = 16 << 20;
    private static final int VALUE_BYTES = 4 << 20;
    private final ManualLoop loop = new ManualLoop();
    private final BufferBudget buffers = new BufferBudget(BUFFER_BYTES, 10);
    private final OperationBudget budget =
            OperationBudget.createForLoops(BUFFER_BYTES, 1).getFirst();
    private final ConnectionShares connection = openConnection();
    private final List<ConnectionShares.Share> grownShares = new ArrayList<>();

    @Test
    void unexpectedlyLargeValuesAreReadOneAtATimeWhileSmallOperationsPass() {
        IntStream.range(0, 12).forEach(_ -> startLargeRead(true));

        for (int count = 1; count <= 12; count++) {
            loop.runTurn();
            assertThat(grownShares).hasSize(count);
            assertThat(grownShares.getLast().getMaxReadBytes()).isEqualTo(VALUE_BYTES);
            startSmallOperation(openConnection()).close();
            grownShares.getLast().close();
        }
    }

    @Test
    void largeReadWaitsForMemory() {
        BufferBudget.Account slowReader = buffers.openAccount();
        slowReader.reserve(BUFFER_BYTES);
        startLargeRead(true);
        loop.runTurn();
        assertThat(grownShares).isEmpty();

        slowReader.close();
        loop.timeNanos += BufferBudget.POLL_INTERVAL.toNanos();
        loop.runTurn();
        loop.runTurn();

        assertThat(grownShares).hasSize(1);
    }

    @Test
    void laterReadLeavesTheRemainingMemoryToTheNextReply() {
        buffers.openAccount().reserve(BUFFER_BYTES - VALUE_BYTES);
        startLargeRead(false);
        ConnectionShares.Share next = startLargeRead(true);

        loop.runTurn();
        loop.runTurn();

        assertThat(grownShares).containsExactly(next);
    }

    @Test
    void deepPipelinesLeaveRoomForOtherConnections() {
        IntStream.range(0, 5000).forEach(_ -> startSmallOperation(connection).close());
        while (!connection.isFull()) {
            startSmallOperation(connection);
        }

        for (int index = 0; index < 500; index++) {
            ConnectionShares other = openConnection();
            do {
                startSmallOperation(other);
            } while (!other.isFull());
        }
    }

    private ConnectionShares openConnection() {
        return new ConnectionShares(budget, buffers.openAccount(), loop, loop);
    }

    private ConnectionShares.Share startSmallOperation(ConnectionShares shares) {
        int shareBytes = budget.getShareBytes(0);
        assertThat(budget.getQueue(shareBytes).tryAcquire(shareBytes)).isTrue();
        return shares.addShare(shareBytes, 0);
    }

    private ConnectionShares.Share startLargeRead(boolean isNextReply) {
        ConnectionShares.Share share = startSmallOperation(connection);
        share.growShare(VALUE_BYTES, Duration.ofSeconds(1).toNanos(), () -> isNextReply, refusal -> {
            assertThat(refusal).isNull();
            grownShares.add(share);
        });
        return share;
    }
}
