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

    /** A node that is cut off lists only itself, and one of release 0.5.0 has no cluster id. */
    @ParameterizedTest
    @CsvSource({
        "b1, tessaline_cluster_id:1, true",
        "a1;b1, '', true",
        "x1, tessaline_cluster_id:2, false",
        "x1;y1, '', false"
    })
    void aPipelineFailsOverOnlyWithinItsCluster(String listedNodeIds, String info, boolean sameCluster)
            throws Exception {
        try (var first = createNode("a1", "tessaline_cluster_id:1", false);
                var second = createNode(listedNodeIds, info, true)) {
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
    void aPipelineSkipsACutOffNodeWithoutClusterId() throws Exception {
        try (var cutOff = createNode("c1", "", false);
                var healthy = createNode("a1;b1", "", true)) {
            setKey(cutOff.getAddress(), healthy.getAddress());
        }

        assertThat(storedKeys).containsExactly("key");
    }

    /** The first is a node of release 0.6.0, and the second a rack of release 0.5.0. */
    @ParameterizedTest
    @CsvSource({"c1, tessaline_cluster_id:1", "c1;c2, ''"})
    void aPipelineSkipsACutOffFirstHostThatSharesNoIdWithTheOthers(String listedNodeIds, String info) throws Exception {
        try (var cutOff = createCutOffNode(listedNodeIds, info);
                var healthy = createNode("a1;b1", "", true)) {
            setKey(cutOff.getAddress(), healthy.getAddress());
        }

        assertThat(storedKeys).containsExactly("key");
    }

    @Test
    void theClusterIdOfACutOffHostStillExcludesAnotherCluster() throws Exception {
        try (var cutOff = createCutOffNode("c1", "tessaline_cluster_id:1");
                var foreign = createNode("x1;y1", "tessaline_cluster_id:2", true)) {
            assertThatThrownBy(() -> setKey(cutOff.getAddress(), foreign.getAddress()))
                    .hasMessageContaining("belong to different clusters");
        }

        assertThat(storedKeys).isEmpty();
    }

    private static FakeNode createCutOffNode(String listedNodeIds, String info) throws IOException {
        return new FakeNode(command -> switch (command.getFirst()) {
            case "CLUSTER" -> formatNodeList(listedNodeIds);
            case "INFO" -> info;
            case "SET", "EXISTS" -> "-NOQUORUM";
            default -> "OK";
        });
    }

    private static String formatNodeList(String listedNodeIds) {
        return (listedNodeIds + ";").replace(";", " 127.0.0.1:1@2 master\n");
    }

    private FakeNode createNode(String listedNodeIds, String info, boolean hasQuorum) throws IOException {
        return new FakeNode(command -> switch (command.getFirst()) {
            case "CLUSTER" -> formatNodeList(listedNodeIds);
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
