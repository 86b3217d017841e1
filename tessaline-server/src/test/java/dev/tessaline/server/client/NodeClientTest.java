package dev.tessaline.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connections of export and import to hosts that freeze, die or belong to another cluster. */
@Timeout(value = 25, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeClientTest {
    private final List<String> storedKeys = new CopyOnWriteArrayList<>();

    @Test
    void aWriteToAHostThatDoesNotReadTimesOut() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var client = new NodeClient(getAddress(listener), ClientSettings.DEFAULT, 200)) {
            assertConnectionFailure(() -> client.executeCommand("SET", "key", new byte[32 << 20]));
        }
    }

    @Test
    void aHostThatDiesInTheTlsHandshakeIsAConnectionFailure() throws Exception {
        var settings = new ClientSettings(
                ClientSettings.DEFAULT.credentials(), SSLContext.getDefault().getSocketFactory());
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var client = new NodeClient(getAddress(listener), settings)) {
            Thread.startVirtualThread(new FutureTask<>(() -> {
                try (Socket socket = listener.accept()) {
                    socket.shutdownOutput();
                    return socket.getInputStream().readAllBytes();
                }
            }));

            assertConnectionFailure(() -> client.executeCommand("PING"));
        }
    }

    @Test
    void aPipelineDeclinesRedirects() throws Exception {
        List<List<String>> commands = new CopyOnWriteArrayList<>();
        try (var node = new FakeNode(command -> {
            commands.add(command);
            if (command.getFirst().equals("INFO")) {
                return "tessaline_cluster_id:1";
            }
            return command.getFirst().equals("SET") && !commands.contains(List.of("CLIENT", "NO-REDIRECT", "ON"))
                    ? "-MOVED 1 127.0.0.1:1"
                    : "OK";
        })) {
            setKey(node.getAddress());
        }

        assertThat(commands.getLast()).containsExactly("SET", "key", "value");
    }

    /** The first host has no quorum, and its cluster id counts nevertheless. */
    @ParameterizedTest
    @CsvSource({"tessaline_cluster_id:1, true", "tessaline_cluster_id:2, false"})
    void aPipelineFailsOverOnlyWithinItsCluster(String info, boolean sameCluster) throws Exception {
        try (var first = createNode("tessaline_cluster_id:1", false);
                var second = createNode(info, true)) {
            if (sameCluster) {
                setKey(first.getAddress(), second.getAddress());
            } else {
                assertThatThrownBy(() -> setKey(first.getAddress(), second.getAddress()))
                        .hasMessageContaining("belong to different clusters");
            }
        }

        assertThat(storedKeys).hasSize(sameCluster ? 1 : 0);
    }

    @Test
    void aPipelineSendsNoWriteToANodeWithoutClusterId() throws Exception {
        List<String> commandNames = new CopyOnWriteArrayList<>();
        try (var unidentified = new FakeNode(command -> {
                    commandNames.add(command.getFirst());
                    return "OK";
                });
                var healthy = createNode("tessaline_cluster_id:1", true)) {
            setKey(unidentified.getAddress(), healthy.getAddress());
        }

        assertThat(commandNames).containsExactly("INFO");
        assertThat(storedKeys).containsExactly("key");
    }

    private FakeNode createNode(String info, boolean hasQuorum) throws IOException {
        return new FakeNode(command -> switch (command.getFirst()) {
            case "INFO" -> info;
            case "SET" -> hasQuorum && storedKeys.add(command.get(1)) ? "OK" : "-NOQUORUM";
            default -> "OK";
        });
    }

    private static void setKey(NodeAddress... addresses) throws IOException, InterruptedException {
        try (var pipeline =
                new RetryingPipeline(List.of(addresses), 0, ClientSettings.DEFAULT, new ClusterIdentity())) {
            pipeline.executeCommands(List.of(NodeClient.createCommand("SET", "key", "value")), (_, _) -> {});
        }
    }

    private static NodeAddress getAddress(ServerSocket listener) {
        return NodeAddress.parse("127.0.0.1:" + listener.getLocalPort());
    }

    private static void assertConnectionFailure(Runnable command) {
        assertThatThrownBy(command::run)
                .isInstanceOfSatisfying(
                        ClientException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(ClientException.Kind.CONNECTION));
    }
}
