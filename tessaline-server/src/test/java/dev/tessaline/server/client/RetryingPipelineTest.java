package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The retry timeout is zero, as if the first host had used it up by not answering. */
@Timeout(60)
class RetryingPipelineTest {
    private final AtomicInteger failureCount = new AtomicInteger();

    @Test
    void aHealthyHostIsTriedAfterTheRetryTimeout() throws Exception {
        try (FakeNode first = startFailingNode();
                FakeNode second = startFailingNode();
                var healthy = new FakeNode(
                        command -> command.getFirst().equals("INFO") ? "tessaline_cluster_id:1" : "value")) {
            assertThat(executeGet(first, second, healthy)).containsExactly("value");
        }
    }

    @Test
    void aCommandFailsOnceEveryHostHasFailed() throws IOException {
        try (FakeNode first = startFailingNode();
                FakeNode second = startFailingNode()) {
            assertThatThrownBy(() -> executeGet(first, second)).hasMessageContaining("the node is starting");
            assertThat(failureCount).hasValue(2);
        }
    }

    @Test
    void anAcceptedErrorIsAReplyOnlyForACommandThatWasSentOnce() throws Exception {
        List<Object> replies = new ArrayList<>();
        try (var node = new FakeNode(command -> switch (command.getLast()) {
                    case "outdated" -> "-ERR outdated";
                    case "retried" -> failureCount.getAndIncrement() == 0 ? "-UNCERTAIN timeout" : "-ERR outdated";
                    default -> "tessaline_cluster_id:1";
                });
                var pipeline = new RetryingPipeline(
                        List.of(node.getAddress()), 0, ClientSettings.DEFAULT, new ClusterIdentity())) {
            List<List<byte[]>> commands = Stream.of("outdated", "valid", "retried")
                    .map(key -> NodeClient.createCommand("GET", key))
                    .toList();

            assertThatThrownBy(() -> pipeline.executeCommands(
                            commands,
                            (_, reply) -> replies.add(reply),
                            failure -> failure.getMessage().endsWith("outdated")))
                    .hasMessageEndingWith("outdated");
        }

        assertThat(replies).hasExactlyElementsOfTypes(ClientException.class, byte[].class);
    }

    private FakeNode startFailingNode() throws IOException {
        return new FakeNode(_ -> {
            failureCount.incrementAndGet();
            return "-NOTREADY the node is starting";
        });
    }

    private static List<String> executeGet(FakeNode... nodes) throws IOException, InterruptedException {
        List<String> replies = new ArrayList<>();
        try (var pipeline = new RetryingPipeline(
                Stream.of(nodes).map(FakeNode::getAddress).toList(),
                0,
                ClientSettings.DEFAULT,
                new ClusterIdentity(),
                Duration.ZERO)) {
            pipeline.executeCommands(
                    List.of(NodeClient.createCommand("GET", "key")),
                    (_, reply) -> replies.add(new String((byte[]) reply, UTF_8)));
        }
        return replies;
    }
}
