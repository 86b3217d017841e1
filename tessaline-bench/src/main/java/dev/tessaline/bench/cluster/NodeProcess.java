package dev.tessaline.bench.cluster;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** One node or proxy of a {@link LocalCluster}, across its restarts. Confined to the thread that controls the cluster. */
public final class NodeProcess {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

    private final String name;
    private final String rack;
    private final NodeHosts.Host host;
    private final ClusterSettings settings;
    private final Supplier<List<NodeAddress>> seeds;
    private final Map<String, String> options = new LinkedHashMap<>();
    private volatile @Nullable Process process;
    private boolean proxy;
    private boolean exitExpected = true;
    private boolean spare;
    private String launcher;

    private long earlierCpuNanos;
    private long currentCpuNanos;

    NodeProcess(
            String name,
            String rack,
            NodeHosts.Host host,
            ClusterSettings settings,
            Supplier<List<NodeAddress>> seeds) {
        this.name = name;
        this.rack = rack;
        this.host = host;
        this.settings = settings;
        this.seeds = seeds;
        this.launcher = settings.launcher();
    }

    void setProxyRole() {
        proxy = true;
    }

    public String getName() {
        return options.getOrDefault("--name", name);
    }

    /** Sets or overrides {@code flag} of {@code tessaline start} for the node's later processes. */
    public void setOption(String flag, String value) {
        options.put(flag, value);
    }

    void markAsSpare() {
        spare = true;
    }

    public String getRack() {
        return rack;
    }

    public NodeAddress getAddress() {
        return host.address();
    }

    public Path getDataDirectory() {
        return settings.directory().resolve(name);
    }

    public Path getLogFile() {
        return settings.directory().resolve(name + ".log");
    }

    public String getLauncher() {
        return launcher;
    }

    /** Selects the {@code bin/tessaline} of the node's later processes. */
    public void setLauncher(String newLauncher) {
        launcher = newLauncher;
    }

    public long getPid() {
        return getProcess().pid();
    }

    public boolean isRunning() {
        Process current = process;
        return current != null && current.isAlive();
    }

    /** Returns whether the process ended without {@link #kill} or {@link #terminate}. */
    public boolean hasExitedOnItsOwn() {
        return !exitExpected && !isRunning();
    }

    /** Returns the CPU time of all of this node's processes so far. */
    public long getCpuNanos() {
        if (isRunning()) {
            getProcess().info().totalCpuDuration().ifPresent(duration -> currentCpuNanos = duration.toNanos());
        }
        return earlierCpuNanos + currentCpuNanos;
    }

    /** Returns the most memory that the running process has had resident. */
    public long readPeakResidentBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc", Long.toString(getPid()), "status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }

    /** Launches the process and returns at once. */
    public void start() throws IOException {
        if (isRunning()) {
            throw new IllegalStateException("node %s is already running".formatted(name));
        }
        ProcessBuilder builder = Commands.createBuilder(buildStartCommand())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment().put("TESSALINE_JAVA_OPTS", settings.javaOptions());
        process = builder.start();
        exitExpected = false;
        earlierCpuNanos += currentCpuNanos;
        currentCpuNanos = 0;
    }

    /** Sends SIGKILL and waits for the process to end. */
    public void kill() {
        killAll(List.of(this));
    }

    /** Sends SIGKILL to all {@code nodes} before it waits for any of them. */
    public static void killAll(Collection<NodeProcess> nodes) {
        List<NodeProcess> running =
                nodes.stream().filter(NodeProcess::isRunning).toList();
        running.forEach(NodeProcess::prepareForExit);
        running.forEach(node -> node.getProcess().destroyForcibly());
        running.forEach(node -> node.getProcess().onExit().join());
    }

    /** Sends SIGTERM, waits for the process to end and returns its exit code. */
    public int terminate() throws InterruptedException {
        startGracefulStop();
        return awaitExit(STOP_TIMEOUT);
    }

    /** Sends SIGTERM, and does not wait for the exit. */
    public void startGracefulStop() throws InterruptedException {
        prepareForExit();
        getProcess().destroy();
    }

    public int awaitExit(Duration timeout) throws InterruptedException {
        if (!getProcess().waitFor(timeout)) {
            throw new IllegalStateException("node %s did not exit within %d s".formatted(name, timeout.toSeconds()));
        }
        return getProcess().exitValue();
    }

    public void pause() throws IOException, InterruptedException {
        sendSignal("STOP");
    }

    public void resume() throws IOException, InterruptedException {
        sendSignal("CONT");
    }

    /** Deletes the data directory of a stopped node. */
    public void deleteData() throws IOException {
        FileUtils.deleteDirectory(getDataDirectory().toFile());
    }

    /** Deletes the proof that the disk of a stopped node is current, as a reboot of its machine would. */
    public void deleteDiskProof() throws IOException {
        Object userId = Files.getAttribute(getDataDirectory(), "unix:uid");
        UUID fileId = UUID.nameUUIDFromBytes((name + getDataDirectory().toRealPath()).getBytes(StandardCharsets.UTF_8));
        Files.deleteIfExists(Path.of("/dev/shm/tessaline-" + userId, fileId + ".proof"));
    }

    public void waitUntilListening(Duration timeout) throws IOException, InterruptedException {
        waitUntilServed("/status", timeout);
    }

    public void waitUntilReady(Duration timeout) throws IOException, InterruptedException {
        waitUntilServed("/ready", timeout);
    }

    /** Throws IllegalStateException, with the end of the node's log, if the process ended on its own. */
    public void checkNotCrashed() throws IOException {
        if (hasExitedOnItsOwn()) {
            List<String> lines = Files.readAllLines(getLogFile(), StandardCharsets.ISO_8859_1);
            String tail = String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size()));
            throw new IllegalStateException("node %s exited with code %d; %s ends with:%n%s"
                    .formatted(name, getProcess().exitValue(), getLogFile(), tail));
        }
    }

    @Override
    public String toString() {
        return name;
    }

    private void waitUntilServed(String path, Duration timeout) throws IOException, InterruptedException {
        Polling.waitUntil("%s answers %s with 200".formatted(name, path), timeout, () -> {
            checkNotCrashed();
            return NodeHttp.fetchBody(getAddress(), path).isPresent();
        });
    }

    private List<String> buildStartCommand() {
        List<String> command = new ArrayList<>(host.commandPrefix());
        Collections.addAll(command, launcher, proxy ? "proxy" : "start", "--rack", rack);
        if (!proxy) {
            Collections.addAll(command, "--data-dir", getDataDirectory().toString(), "--memory", settings.memory());
        }
        Collections.addAll(command, "--port", Integer.toString(getAddress().port()));
        Map<String, String> allOptions = new LinkedHashMap<>(options);
        allOptions.putIfAbsent("--name", name);
        allOptions.putIfAbsent(
                "--seeds", seeds.get().stream().map(NodeAddress::toString).collect(Collectors.joining(",")));
        allOptions.forEach((flag, value) -> Collections.addAll(command, flag, value));
        if (!proxy) {
            command.addAll(host.startArguments());
            command.addAll(settings.startArguments());
        }
        if (spare) {
            command.add("--spare");
        }
        return command;
    }

    private void prepareForExit() {
        var _ = getCpuNanos();
        exitExpected = true;
    }

    private void sendSignal(String signal) throws IOException, InterruptedException {
        try {
            if (isRunning()) {
                Commands.run("sh", "-c", "kill -%s %d".formatted(signal, getPid()));
            }
        } catch (IOException exception) {
            // A node that has left exits on its own, at any moment.
            if (!getProcess().waitFor(Duration.ofSeconds(1))) {
                throw exception;
            }
        }
    }

    private Process getProcess() {
        return Objects.requireNonNull(process, () -> "node %s was never started".formatted(name));
    }
}
