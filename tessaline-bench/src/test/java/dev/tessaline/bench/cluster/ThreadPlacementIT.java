package dev.tessaline.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ThreadPlacementIT {
    private record ThreadState(String name, int niceIncrement, List<Integer> cpus) {}

    @TempDir
    Path directory;

    @Test
    void pinsBusyThreadsOnlyIfEachHasACpu() throws Exception {
        assumeTrue(CpuAffinity.readAllowedCpus().size() >= 3, "needs three CPUs");
        List<Integer> cpus = CpuAffinity.readAllowedCpus().subList(0, 3);
        String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
        var settings = new ClusterSettings(directory, "1g", List.of(cpuList), List.of(), "");
        try (var cluster = new LocalCluster(settings, new LoopbackHosts(0))) {
            NodeProcess pinned = cluster.addNode("r1");
            NodeProcess unpinned = cluster.addNode("r2");
            unpinned.setOption("--data-loops", "1");
            cluster.startStoppedNodes();
            unpinned.waitUntilListening(LocalCluster.START_TIMEOUT);
            waitUntilBackgroundIsLowered(pinned);

            assertThat(readThreads(pinned))
                    .filteredOn(thread -> thread.name.matches("data-.*|storage-commit"))
                    .allMatch(thread -> thread.niceIncrement == 0)
                    .map(ThreadState::cpus)
                    .containsExactlyInAnyOrderElementsOf(
                            cpus.stream().map(List::of).toList());
            assertThat(readThreads(pinned))
                    .filteredOn(thread -> thread.name.startsWith("control"))
                    .singleElement()
                    .matches(thread -> thread.niceIncrement == 0 && thread.cpus.equals(cpus));
            assertThat(readThreads(unpinned))
                    .isNotEmpty()
                    .allMatch(thread -> thread.niceIncrement == 0 && thread.cpus.equals(cpus));
        }
    }

    @Test
    void pinsOnlyTheLoopsOnTwoCpus() throws Exception {
        assumeTrue(CpuAffinity.readAllowedCpus().size() >= 2, "needs two CPUs");
        List<Integer> cpus = CpuAffinity.readAllowedCpus().subList(0, 2);
        var settings = new ClusterSettings(directory, "1g", List.of(cpus.get(0) + "," + cpus.get(1)), List.of(), "");
        try (var cluster = new LocalCluster(settings, new LoopbackHosts(0))) {
            NodeProcess node = cluster.addNode("r1");
            cluster.startStoppedNodes();
            node.waitUntilListening(LocalCluster.START_TIMEOUT);
            waitUntilBackgroundIsLowered(node);

            assertThat(readThreads(node))
                    .filteredOn(thread -> thread.name.startsWith("data-"))
                    .map(ThreadState::cpus)
                    .containsExactlyInAnyOrder(List.of(cpus.get(0)), List.of(cpus.get(1)));
            assertThat(readThreads(node))
                    .filteredOn(thread -> thread.name.equals("storage-commit"))
                    .singleElement()
                    .matches(thread -> thread.cpus.equals(cpus));
        }
    }

    @Test
    void lowersBackgroundPrioritiesOnOneCpu() throws Exception {
        String cpuList = CpuAffinity.readAllowedCpus().getFirst().toString();
        var settings = new ClusterSettings(directory, "1g", List.of(cpuList), List.of(), "");
        try (var cluster = new LocalCluster(settings, new LoopbackHosts(0))) {
            NodeProcess node = cluster.addNode("r1");
            cluster.startStoppedNodes();
            node.waitUntilListening(LocalCluster.START_TIMEOUT);
            waitUntilBackgroundIsLowered(node);

            assertThat(readThreads(node))
                    .filteredOn(thread -> thread.name.matches("(data|control)-.*|storage-commit"))
                    .hasSize(3)
                    .allMatch(thread -> thread.niceIncrement == 0);
        }
    }

    private static void waitUntilBackgroundIsLowered(NodeProcess node) throws IOException, InterruptedException {
        Polling.waitUntil(
                "a background thread has a lower priority",
                LocalCluster.START_TIMEOUT,
                () -> readThreads(node).stream()
                        .anyMatch(thread -> thread.name.startsWith("rocksdb") && thread.niceIncrement == 10));
    }

    private static List<ThreadState> readThreads(NodeProcess node) throws IOException {
        List<ThreadState> threads = new ArrayList<>();
        try (Stream<Path> tasks = Files.list(Path.of("/proc/%d/task".formatted(node.getPid())))) {
            for (Path task : tasks.toList()) {
                try {
                    threads.add(new ThreadState(
                            Files.readString(task.resolve("comm")).strip(),
                            readNiceValue(task) - readNiceValue(Path.of("/proc/self")),
                            CpuAffinity.readAllowedCpus(task)));
                } catch (IOException _) {
                    // The thread has exited.
                }
            }
        }
        return threads;
    }

    private static int readNiceValue(Path task) throws IOException {
        String status = Files.readString(task.resolve("stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
