package dev.tessaline.bench.operations;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/** Three nodes that get a loopback address at each start, and resolve names only through a hosts file. */
final class PodCluster implements AutoCloseable {
    static final List<String> NAMES = List.of("a", "b", "c");
    static final int PORT = 28_379;

    private static final String SERVICE_NAME = "service.test";
    private static final int UNUSED_HOST_NUMBER = 250;

    private final Path directory;
    private final String subnet =
            "127.77.%d.".formatted(ThreadLocalRandom.current().nextInt(256));
    private final Map<String, Pod> pods = new TreeMap<>();

    private record Pod(Process process, NodeAddress address) {}

    PodCluster(Path directory) throws IOException {
        this.directory = directory;
        deleteRecords();
    }

    String formatHost(int hostNumber) {
        return subnet + hostNumber;
    }

    NodeAddress getAddress(String name) {
        return pods.get(name).address;
    }

    /** Starts a node that listens on the address with {@code hostNumber}. */
    void startPod(String name, int hostNumber, String... flags) throws IOException {
        launchProcess(name, hostNumber, formatHost(hostNumber), flags);
    }

    /** Starts a node that listens on NAME.test, whose record will have {@code hostNumber}. */
    void startPodOnHostName(String name, int hostNumber) throws IOException {
        launchProcess(name, hostNumber, name + ".test");
    }

    void stopPod(String name) throws InterruptedException {
        pods.get(name).process.destroy();
        pods.get(name).process.waitFor();
    }

    /** Gives each pod the record NAME.test, and the service name one record per pod after one that is dead. */
    void publishRecords() throws IOException {
        List<String> lines = new ArrayList<>(List.of(formatHost(UNUSED_HOST_NUMBER) + " " + SERVICE_NAME));
        pods.forEach((name, pod) -> lines.add("%s %s.test %s".formatted(pod.address.host(), name, SERVICE_NAME)));
        writeHostsFile(lines);
    }

    void deleteRecords() throws IOException {
        writeHostsFile(List.of());
    }

    void initialize() throws IOException, InterruptedException {
        waitUntilServed("a", "/status");
        ProgramResult.runTessaline("init", "--expect=3", "--timeout=60", "--host=" + getAddress("a"))
                .assertSuccess();
        waitUntilAllAreReady();
    }

    void waitUntilAllAreReady() throws IOException, InterruptedException {
        for (String name : pods.keySet()) {
            waitUntilServed(name, "/ready");
        }
    }

    void waitUntilServed(String name, String path) throws IOException, InterruptedException {
        waitUntil(
                name,
                "answers " + path,
                () -> NodeHttp.fetchBody(getAddress(name), path).isPresent());
    }

    void waitUntilLogged(String name, String text) throws IOException, InterruptedException {
        waitUntil(name, "logs " + text, () -> Files.readString(getLogFile(name)).contains(text));
    }

    @Override
    public void close() {
        pods.values().forEach(pod -> pod.process.destroyForcibly().onExit().join());
    }

    private void waitUntil(String name, String description, Polling.Condition condition)
            throws IOException, InterruptedException {
        Polling.waitUntil(name + " " + description, ProgramResult.TIMEOUT, () -> {
            if (!pods.get(name).process.isAlive()) {
                throw new AssertionError(name + " exited: " + Files.readString(getLogFile(name)));
            }
            return condition.isMet();
        });
    }

    private void launchProcess(String name, int hostNumber, String listenHost, String... flags) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Commands.getLauncher(),
                "start",
                "--name=" + name,
                "--rack=" + name.charAt(0),
                "--data-dir=" + directory.resolve(name),
                "--memory=256m",
                "--listen=" + listenHost,
                "--port=" + PORT,
                "--seeds=%s:%d".formatted(SERVICE_NAME, PORT)));
        command.addAll(List.of(flags));
        ProcessBuilder builder = Commands.createBuilder(command)
                .redirectOutput(Redirect.appendTo(getLogFile(name).toFile()));
        builder.environment()
                .put(
                        "TESSALINE_JAVA_OPTS",
                        "-XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=" + directory.resolve("hosts"));
        pods.put(name, new Pod(builder.start(), new NodeAddress(formatHost(hostNumber), PORT)));
    }

    private Path getLogFile(String name) {
        return directory.resolve(name + ".log");
    }

    private void writeHostsFile(List<String> lines) throws IOException {
        Files.move(
                Files.write(directory.resolve("hosts.new"), lines),
                directory.resolve("hosts"),
                StandardCopyOption.ATOMIC_MOVE);
    }
}
