package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A Prometheus process that scrapes some nodes every second, and evaluates the shipped alert rules. */
record PrometheusServer(Process process, String address) implements AutoCloseable {
    static PrometheusServer start(Path directory, List<NodeAddress> nodes) throws IOException {
        Path configuration = Files.writeString(directory.resolve("prometheus.yml"), """
                global: {scrape_interval: 1s, evaluation_interval: 1s}
                rule_files: ['%s']
                scrape_configs: [{job_name: tessaline, static_configs: [{targets: %s}]}]
                """.formatted(
                        Path.of("../packaging/alerts.yml").toRealPath(),
                        nodes.stream()
                                .map(node -> "'%s:%d'".formatted(node.host(), node.getHttpPort()))
                                .toList()));
        String address = findFreeAddress();
        List<String> command = List.of(
                "prometheus",
                "--config.file=" + configuration,
                "--storage.tsdb.path=" + directory.resolve("series"),
                "--web.listen-address=" + address);
        return new PrometheusServer(
                Commands.createBuilder(command)
                        .redirectOutput(directory.resolve("prometheus.log").toFile())
                        .start(),
                address);
    }

    static String findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + socket.getLocalPort();
        }
    }

    /** Returns the body at {@code url}, or an empty string if the server does not listen yet. */
    static String fetchUrl(String url) throws IOException, InterruptedException {
        return runProgram("curl", "--silent", "--noproxy", "*", url).output();
    }

    String fetchApi(String path) throws IOException, InterruptedException {
        return fetchUrl("http://" + address + "/api/v1/" + path);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
