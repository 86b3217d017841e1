package dev.tessaline.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A running {@code tessaline demo} of three nodes. Closing it sends SIGTERM. */
record DemoProcess(Process process, NodeAddress address) implements AutoCloseable {
    private static final int NODE_COUNT = 3;

    /** Runs {@code launcher} in {@code directory}, which also receives the data, and waits until the cluster serves. */
    static DemoProcess start(String launcher, Path directory) throws IOException, InterruptedException {
        NodeAddress address = findConsecutivePorts();
        Path logFile = directory.resolve("demo.log");
        Process process = Commands.createBuilder(List.of(
                        launcher, "demo", "--nodes=" + NODE_COUNT, "--data-dir=demo data", "--port=" + address.port()))
                .directory(directory.toFile())
                .redirectOutput(logFile.toFile())
                .start();
        try {
            Polling.waitUntilPasses(ProgramResult.TIMEOUT, () -> {
                String log = Files.readString(logFile);
                assertThat(process.isAlive()).as("%s", log).isTrue();
                return log.contains("redis-cli -p " + address.port()) ? Optional.empty() : Optional.of(log);
            });
        } catch (IllegalStateException timeout) {
            process.destroy();
            throw timeout;
        }
        return new DemoProcess(process, address);
    }

    private static NodeAddress findConsecutivePorts() throws IOException {
        LoopbackHosts hosts = new LoopbackHosts(0);
        List<NodeAddress> addresses = new ArrayList<>();
        while (addresses.size() < NODE_COUNT) {
            NodeAddress address = hosts.createHost(0).address();
            if (!addresses.isEmpty() && addresses.getLast().port() + 1 != address.port()) {
                addresses.clear();
            }
            addresses.add(address);
        }
        return addresses.getFirst();
    }

    String formatHostFlag() {
        return "--host=" + address;
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
