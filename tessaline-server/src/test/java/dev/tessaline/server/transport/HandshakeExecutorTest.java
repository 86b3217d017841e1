package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandshakeExecutorTest {
    @Test
    void runsBegunHandshakesFirstAndThenTheNewestOpenOne() throws InterruptedException {
        BlockingQueue<String> steps = new LinkedBlockingQueue<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        try (HandshakeExecutor handshakes = new HandshakeExecutor(1)) {
            Executor begun = handshakes.createExecutor(new EmbeddedChannel());
            begun.execute(release::join);
            handshakes.createExecutor(new EmbeddedChannel()).execute(() -> steps.add("older"));
            EmbeddedChannel closedChannel = new EmbeddedChannel();
            handshakes.createExecutor(closedChannel).execute(() -> steps.add("closed"));
            handshakes.createExecutor(new EmbeddedChannel()).execute(() -> steps.add("newer"));
            begun.execute(() -> steps.add("begun"));
            var _ = closedChannel.close();

            release.complete(null);

            assertThat(List.of(steps.take(), steps.take(), steps.take())).containsExactly("begun", "newer", "older");
        }
    }

    @Test
    void aBacklogOfHandshakesWaitsForAStalledLoop() throws Exception {
        int stepCount = 100;
        var finishedSteps = new CountDownLatch(stepCount);
        CompletableFuture<Void> loopRelease = new CompletableFuture<>();
        CompletableFuture<Void> stepRelease = new CompletableFuture<>();
        EventLoopGroup loop = EventLoops.createGroup("stalled", 1);
        try (HandshakeExecutor handshakes = new HandshakeExecutor(1, loop)) {
            loop.execute(loopRelease::join);
            handshakes.createExecutor(new EmbeddedChannel()).execute(stepRelease::join);
            for (int index = 0; index < stepCount; index++) {
                handshakes.createExecutor(new EmbeddedChannel()).execute(finishedSteps::countDown);
            }
            stepRelease.complete(null);

            assertThat(finishedSteps.await(100, TimeUnit.MILLISECONDS)).isFalse();
            loopRelease.complete(null);
            finishedSteps.await();
        } finally {
            loopRelease.complete(null);
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
        }
    }
}
