package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limit on the results of a MULTI block applies to their replies, not to the value that they stem from. */
class BlockResultsTest {
    private static final String LIMIT_ERROR = "-ERR the results of a block";

    private TestServer server;
    private Client client;

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(TestServer.createSettings(10, 64 << 20));
        server.startServing(new TestClusterView(3));
        client = server.connect();
        client.send(encodeCommand("SET", "large", "x".repeat(70_000)));
        assertThat(client.readReply()).isEqualTo("+OK");
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void smallRepliesOfALargeValueFit() throws IOException {
        assertThat(runBlock(List.of("STRLEN large", "APPEND large y", "STRLEN large", "GETRANGE large -2 -1")))
                .isEqualTo("*[:70000, :70001, :70001, xy]");
        assertThat(runBlock(List.of("HLEN large", "HLEN large"))).startsWith("*[-WRONGTYPE ");
    }

    @Test
    void twoLargeRepliesDoNotFit() throws IOException {
        assertThat(runBlock(List.of("GET large", "GETRANGE large 10 -1"))).startsWith("-ERR ");
    }

    @Test
    void repeatedFieldsCount() throws IOException {
        String command = "HRANDFIELD hash -4096 WITHVALUES";

        assertThat(runBlock(List.of(command))).isEqualTo("*[*[]]");
        assertThat(runBlock(Collections.nCopies(200, command))).startsWith(LIMIT_ERROR);
    }

    /** A blocked write fills the buffers. The open blocks may have 1 MiB, which 16 of these fill. */
    @Test
    void blockThatWaitsForTheBuffersCountsAsOpen() throws Exception {
        try (TestServer small = new TestServer(TestServer.createSettings(1000, 4 << 20))) {
            small.startServing(new TestClusterView(3));
            small.stopClock();
            small.connect().send(encodeCommand("SET", "blocked", "x".repeat(4_000_000)));
            small.service.awaitRequests(1);
            String block = "MULTI\r\n" + ("APPEND blocked-key " + "x".repeat(3000) + "\r\n").repeat(19) + "EXEC\r\n";

            List<String> replies = new ArrayList<>();
            for (int count = 0; count < 40; count++) {
                Client caller = small.connect();
                caller.send(block);
                for (int index = 0; index < 20; index++) {
                    replies.add(caller.readReply());
                }
            }

            assertThat(replies).anyMatch(reply -> reply.startsWith("-OVERLOADED the open MULTI blocks"));
        }
    }

    private String runBlock(List<String> commands) throws IOException {
        assertThat(client.runInline("MULTI")).isEqualTo("+OK");
        for (String command : commands) {
            assertThat(client.runInline(command)).isEqualTo("+QUEUED");
        }
        return client.runInline("EXEC");
    }
}
