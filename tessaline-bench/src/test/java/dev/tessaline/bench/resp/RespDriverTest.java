package dev.tessaline.bench.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.ValueCodec;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.core.ring.NodeAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class RespDriverTest {
    private static final int KEY_COUNT = 100;

    private final Map<String, String> values = new ConcurrentHashMap<>();
    private volatile NodeAddress slotNode;

    @Test
    void followsRedirectsWithoutFailuresAndReloadsTheSlotMap() throws Exception {
        try (ServerSocket first = startNode();
                ServerSocket second = startNode()) {
            slotNode = getAddress(first);
            try (RespDriver driver = RespDriver.connect(List.of(slotNode), RespSettings.DEFAULT);
                    var generator =
                            new LoadGenerator(driver, Workload.createFleet(KEY_COUNT), LoadSettings.createDefault(1))) {
                slotNode = getAddress(second);

                generator.preloadKeys();
                generator.readBackKeys();

                LoadReport report = generator.finishReport();
                assertThat(report.requestCount()).isEqualTo(2 * KEY_COUNT);
                assertThat(report.failureCount()).isZero();
                assertThat(report.violations()).isEmpty();
                assertThat(values).hasSize(KEY_COUNT);
                Polling.waitUntil(
                        "the slot map names the second node",
                        Duration.ofSeconds(30),
                        () -> driver.findSlotNode(ValueCodec.encodeKey(0)).equals(slotNode));
            }
        }
    }

    private ServerSocket startNode() throws IOException {
        ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        Thread.startVirtualThread(() -> serveNextConnection(listener));
        return listener;
    }

    /** The generator's values have no line ends, so each argument is one line. */
    private void serveNextConnection(ServerSocket listener) {
        try (Socket socket = listener.accept()) {
            Thread.startVirtualThread(() -> serveNextConnection(listener));
            var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            for (String header = input.readLine(); header != null; header = input.readLine()) {
                List<String> arguments = new ArrayList<>();
                while (arguments.size() < Integer.parseInt(header.substring(1))) {
                    input.readLine();
                    arguments.add(input.readLine());
                }
                socket.getOutputStream()
                        .write((executeCommand(getAddress(listener), arguments) + "\r\n").getBytes(US_ASCII));
            }
        } catch (IOException _) {
            // The test has closed the listener or the connection.
        }
    }

    private String executeCommand(NodeAddress node, List<String> arguments) {
        String name = arguments.getFirst();
        if (name.equals("PING")) {
            return "+PONG";
        }
        if (name.equals("CLUSTER")) {
            return "*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:" + slotNode.port();
        }
        if (!node.equals(slotNode)) {
            return "-MOVED 0 " + slotNode;
        }
        if (name.equals("SET")) {
            values.put(arguments.get(1), arguments.get(2));
            return "+OK";
        }
        String value = values.get(arguments.get(1));
        return "$" + value.length() + "\r\n" + value;
    }

    private static NodeAddress getAddress(ServerSocket listener) {
        return new NodeAddress("127.0.0.1", listener.getLocalPort());
    }
}
