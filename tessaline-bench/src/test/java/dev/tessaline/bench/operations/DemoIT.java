package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a new user does first. */
class DemoIT {
    @TempDir
    Path directory;

    @Test
    void servesClientsAndKeepsDataAcrossRuns() throws Exception {
        List<ProcessHandle> nodes;
        try (DemoProcess demo = DemoProcess.start(Commands.getLauncher(), directory)) {
            nodes = demo.process().children().toList();
            assertThat(runTessaline("set", "@vehicle 1", "{\"speed\":52}", demo.formatHostFlag())
                            .assertSuccess())
                    .isEqualTo("OK");
            checkStatusDocument(demo);
            runProgram("env", "LC_ALL=C", Commands.getLauncher(), "set", "city", "Zürich", demo.formatHostFlag())
                    .assertSuccess();
            assertThat(runTessaline("get", "city", demo.formatHostFlag()).assertSuccess())
                    .isEqualTo("Zürich");
            checkJavaClients(demo.address());
            runTessaline("demo", "--port", demo.address().port()).assertFailure(1, "choose another --port");
        }
        assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);

        try (DemoProcess demo = DemoProcess.start(Commands.getLauncher(), directory)) {
            String host = demo.formatHostFlag();
            assertThat(runTessaline("get", "@vehicle 1", host).assertSuccess()).isEqualTo("{\"speed\":52}");
            assertThat(runTessaline("locate", "@vehicle 1", host).assertSuccess())
                    .contains("rack-a", "rack-b", "rack-c");
            assertThat(runTessaline("del", "@vehicle 1", "absent", host).assertSuccess())
                    .isEqualTo("1");
            runTessaline("get", "@vehicle 1", host).assertFailure(1, "does not exist");
        }
    }

    @Test
    void printsUsageWithoutArguments() throws Exception {
        assertThat(runTessaline().assertSuccess()).contains("Usage: tessaline", "demo", "bench");
    }

    @Test
    @Tag("slow")
    void releaseArchiveRunsTheExamplesOutsideTheCheckout() throws Exception {
        String releaseName = runTessaline("--version").assertSuccess().replace(' ', '-');
        runProgram("tar", "-xzf", "../tessaline-server/target/" + releaseName + ".tar.gz", "-C", directory)
                .assertSuccess();
        Path release = directory.resolve(releaseName);
        Path launcherLink = Files.createSymbolicLink(directory.resolve("tessaline"), release.resolve("bin/tessaline"));

        assertThat(release.resolve("packaging/tessaline.service")).isRegularFile();
        try (DemoProcess demo = DemoProcess.start(launcherLink.toString(), directory)) {
            assertThat(runExample(release, "Gateway", demo)).contains("All 500 vehicles have their latest state");
            assertThat(runExample(release, "Dispatcher", demo)).contains("200 assignments of 200 different orders");
            assertThat(runExample(release, "Presence", demo))
                    .containsSubsequence("Online: [bus-1, bus-2, bus-3]", "Online: [bus-1, bus-3]");
        }
    }

    private static String runExample(Path release, String name, DemoProcess demo) throws Exception {
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        return runProgram(
                        java, "-cp", release + "/lib/*", release.resolve("examples/" + name + ".java"), demo.address())
                .assertSuccess();
    }

    private static void checkStatusDocument(DemoProcess demo) throws Exception {
        JsonObject status = JsonParser.parseString(
                        runTessaline("status", "--json", demo.formatHostFlag()).assertSuccess())
                .getAsJsonObject();

        assertThat(status.keySet())
                .contains("token_map_digest", "pending_ranges_digest", "unavailable_ranges", "under_replicated_ranges");
        assertThat(status.getAsJsonArray("nodes"))
                .hasSize(3)
                .allSatisfy(node -> assertThat(node.getAsJsonObject().keySet())
                        .contains("name", "rack", "address", "state", "liveness", "generation", "ownership"));
        JsonObject httpStatus = JsonParser.parseString(
                        NodeHttp.fetchBody(demo.address(), "/status").orElseThrow())
                .getAsJsonObject();
        assertThat(List.of(status, httpStatus)).allMatch(document -> document.has("problems"));
        assertThat(removeMeasurements(httpStatus)).isEqualTo(removeMeasurements(status));
        assertThat(NodeHttp.fetchBody(demo.address(), "/metrics").orElseThrow())
                .contains("tessaline_ready 1")
                .doesNotContain("vehicle");
    }

    /** Removes the fields that differ from one request to the next. */
    private static JsonObject removeMeasurements(JsonObject status) {
        status.keySet().removeAll(Set.of("load", "problems"));
        status.getAsJsonArray("nodes")
                .forEach(node -> node.getAsJsonObject().keySet().removeAll(Set.of("load", "host")));
        return status;
    }

    private static void checkJavaClients(NodeAddress address) throws IOException {
        for (StockClient.Mode mode : List.of(StockClient.Mode.PLAIN, StockClient.Mode.CLUSTER)) {
            try (StockClient jedis = new JedisClient(address, mode);
                    StockClient lettuce = new LettuceClient(address, mode)) {
                jedis.checkCommands("jedis:" + mode);
                lettuce.checkCommands("lettuce:" + mode);
            }
        }
    }
}
