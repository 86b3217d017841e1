package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RefusedGrowthTest {
    private static final int VALUE_BYTES = 3_000_000;

    @Test
    @ExpectedToFail(
            value = "a read that precedes a write of its key waits for memory only for half of its timeout",
            withExceptions = AssertionError.class)
    void readThatCannotStartAgainWaitsUntilMemoryIsFree() throws Exception {
        try (TestServer server = new TestServer(TestServer.createSettings(10, 4 << 20))) {
            server.startServing(new TestClusterView(3));
            server.service.enforcesReadLimit = true;
            Client client = server.connect();
            client.send(encodeCommand("SET", "large", "x".repeat(VALUE_BYTES)));
            var _ = client.readReply();
            server.connect().send(encodeCommand("SET", "blocked", "x".repeat(VALUE_BYTES)));
            server.service.awaitRequests(2);
            server.stopClock();
            client.send("GET large\r\nSET large small\r\n");
            server.service.awaitRequests(4);

            server.advanceClock(Duration.ofSeconds(1));
            for (int attempt = 0; attempt < 200 && !client.hasReply(); attempt++) {
                Thread.sleep(50);
            }
            server.service.releaseBlocked();

            assertThat(client.readReply().length()).isEqualTo(VALUE_BYTES);
        }
    }
}
