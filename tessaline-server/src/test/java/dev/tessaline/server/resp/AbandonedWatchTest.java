package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.RespSettings;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AbandonedWatchTest {
    /** A library that moves a WATCH to another connection leaves it there without a caller. */
    @Test
    void abandonedWatchRefusesOnlyOneOtherKeyOnceItIsOld() throws IOException {
        try (var server = new TestServer(RespSettings.DEFAULT)) {
            server.startServing(new TestClusterView(3));
            Client client = server.connect();
            server.stopClock();
            assertThat(client.runInline("WATCH abandoned")).isEqualTo("+OK");
            assertThat(client.runInline("WATCH a")).contains("must use a single key");
            assertThat(client.runInline("WATCH a")).contains("must use a single key");
            server.advanceClock(Duration.ofSeconds(6));
            assertThat(client.runInline("WATCH a")).contains("must use a single key");
            assertThat(client.runInline("WATCH a")).isEqualTo("+OK");

            server.advanceClock(Duration.ofSeconds(6));
            assertThat(client.runInline("WATCH b")).contains("must use a single key");
            assertThat(client.runInline("MULTI")).isEqualTo("+OK");
            assertThat(client.runInline("SET b 1")).contains("must use a single key");
            assertThat(client.runInline("EXEC")).startsWith("-EXECABORT ");
        }
    }

    @Test
    void blockFailsIfItsCallerHasReadTheKeyOfARefusedWatch() throws IOException {
        try (var server = new TestServer(RespSettings.DEFAULT)) {
            server.startServing(new TestClusterView(3));
            Client client = server.connect();
            server.stopClock();
            assertThat(client.runInline("WATCH abandoned")).isEqualTo("+OK");
            server.advanceClock(Duration.ofSeconds(6));
            assertThat(client.runInline("WATCH a")).contains("must use a single key");
            assertThat(client.runInline("GET a")).isEqualTo("$-1");
            server.advanceClock(Duration.ofSeconds(6));

            assertThat(client.runInline("MULTI")).isEqualTo("+OK");
            client.runInline("SET a 1");
            assertThat(client.runInline("EXEC")).startsWith("-EXECABORT ");
        }
    }

    /** phpredis sends no EXEC or DISCARD after an error for a queued command, so its connection would stay in the block. */
    @Test
    void blockOnAnotherKeyFailsOnlyAtItsExecOnTheClusterPort() throws IOException {
        try (var server = new TestServer(RespSettings.DEFAULT)) {
            server.startServing(new TestClusterView(3));
            Client client = server.connectToClusterPort();
            assertThat(client.runInline("CLIENT NO-REDIRECT ON")).isEqualTo("+OK");
            assertThat(client.runInline("WATCH abandoned")).isEqualTo("+OK");

            assertThat(client.runInline("MULTI")).isEqualTo("+OK");
            assertThat(client.runInline("SET a 1")).isEqualTo("+QUEUED");
            assertThat(client.runInline("EXEC")).startsWith("-EXECABORT ");

            assertThat(client.runInline("GET a")).isEqualTo("$-1");
            assertThat(client.runInline("WATCH a")).isEqualTo("+OK");
        }
    }
}
