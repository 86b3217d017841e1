package dev.tessaline.bench.scale;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** The node processes of this host. They outlive the launcher, which finds them again by their pid files. */
final class HostProcesses {
    private final Path directory;
    private final List<String> startArguments;
    private final List<String> initArguments;

    HostProcesses(Path directory, List<String> startArguments, List<String> initArguments) {
        this.directory = directory;
        this.startArguments = startArguments;
        this.initArguments = initArguments;
    }

    void startNode(HostLayout layout, int node) throws IOException {
        NodeAddress address = layout.getAddress(node);
        List<String> arguments = new ArrayList<>(List.of("start", "--name", HostLayout.getName(node)));
        Collections.addAll(
                arguments,
                "--rack",
                "rack" + HostLayout.getRack(node),
                "--data-dir",
                getPath(node, "").toString());
        Collections.addAll(arguments, "--listen", address.host(), "--port", Integer.toString(address.port()));
        Collections.addAll(arguments, "--seeds", layout.formatSeeds());
        if (startArguments.stream().noneMatch(argument -> argument.startsWith("--cluster-name"))) {
            arguments.add("--cluster-name=scale");
        }
        arguments.addAll(startArguments);
        Process process = launchCommand(arguments, getLogFile(node));
        Files.writeString(getPath(node, ".pid"), Long.toString(process.pid()));
    }

    void startInit(NodeAddress address, int founderCount) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("init", "--host", address.toString(), "--expect", Integer.toString(founderCount)));
        arguments.addAll(initArguments);
        startCommand(arguments);
    }

    /** Starts an administrative command and returns at once. */
    void startCommand(List<String> arguments) throws IOException {
        launchCommand(arguments, directory.resolve("commands.log"));
    }

    private static Process launchCommand(List<String> arguments, Path logFile) throws IOException {
        List<String> command = Stream.concat(Stream.of(Commands.getLauncher()), arguments.stream())
                .toList();
        return Commands.createBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    /** Returns the running process of {@code node}. The command line is checked because pids are reused. */
    Optional<ProcessHandle> findProcess(int node) {
        Path pidFile = getPath(node, ".pid");
        if (!Files.exists(pidFile)) {
            return Optional.empty();
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile)))
                    .filter(process -> process.info().commandLine().orElse("").contains(getPath(node, "") + " "));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void killNodes(List<Integer> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = listProcesses(nodes);
        processes.forEach(ProcessHandle::destroyForcibly);
        Polling.waitUntil(
                "the killed nodes exit",
                Duration.ofSeconds(30),
                () -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    void sendSignal(String signal, List<Integer> nodes) throws IOException, InterruptedException {
        String pids = listProcesses(nodes).stream()
                .map(process -> " " + process.pid())
                .collect(Collectors.joining());
        Commands.run("sh", "-c", "kill -" + signal + pids);
    }

    private List<ProcessHandle> listProcesses(List<Integer> nodes) {
        return nodes.stream().flatMap(node -> findProcess(node).stream()).toList();
    }

    void deleteNode(int node) throws IOException {
        FileUtils.deleteDirectory(getPath(node, "").toFile());
        Files.deleteIfExists(getLogFile(node));
        Files.deleteIfExists(getPath(node, ".pid"));
    }

    Path getLogFile(int node) {
        return getPath(node, ".log");
    }

    private Path getPath(int node, String suffix) {
        return directory.resolve(HostLayout.getName(node) + suffix);
    }
}
