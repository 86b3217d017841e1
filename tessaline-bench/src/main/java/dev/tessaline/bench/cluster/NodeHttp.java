package dev.tessaline.bench.cluster;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;

/** Reads a node's HTTP endpoints. Thread-safe. */
public final class NodeHttp {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(TIMEOUT)
            .build();

    private NodeHttp() {}

    /** Returns the body of {@code GET path}, or empty unless the node answers 200. */
    public static Optional<String> fetchBody(NodeAddress address, String path) throws InterruptedException {
        URI uri = URI.create("http://%s:%d%s".formatted(address.host(), address.getHttpPort(), path));
        try {
            HttpResponse<String> response = CLIENT.send(
                    HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    public static Optional<ClusterStatus> fetchStatus(NodeAddress address) throws InterruptedException {
        return fetchBody(address, "/status").map(ClusterStatus::parse);
    }

    /** Returns the sum of the series of metric {@code name}, given without the product prefix; 0 if the node has none. */
    public static double fetchMetric(NodeAddress address, String name) throws InterruptedException {
        return fetchBody(address, "/metrics")
                .orElse("")
                .lines()
                .filter(line ->
                        line.startsWith("tessaline_" + name + " ") || line.startsWith("tessaline_" + name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** Returns one series, such as {@code name{label="value"}}, and throws IllegalStateException if the node does not export it. */
    public static double fetchSeries(NodeAddress address, String series) throws InterruptedException {
        String prefix = "tessaline_" + series + " ";
        return fetchBody(address, "/metrics")
                .orElse("")
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("%s does not export %s".formatted(address, series)));
    }

    public static boolean isReady(NodeAddress address) throws InterruptedException {
        return fetchBody(address, "/ready").isPresent();
    }
}
