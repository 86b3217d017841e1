package dev.tessaline.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides the CPUs that this process may use between nodes and the load generator. Linux only. */
public final class CpuAffinity {
    private static final String STATUS_FIELD = "Cpus_allowed_list:";

    private CpuAffinity() {}

    /**
     * Returns {@code setCount} disjoint {@code taskset} lists of {@code coresPerSet} CPUs, and pins this process to the
     * remaining CPUs.
     */
    public static List<String> reserveCpus(int setCount, int coresPerSet) throws IOException, InterruptedException {
        List<Integer> cpus = readAllowedCpus();
        int reservedCount = setCount * coresPerSet;
        if (cpus.size() <= reservedCount) {
            throw new IllegalArgumentException(
                    "%d nodes of %d cores and the generator need at least %d CPUs, but %d are available; lower --cores-per-node, or set it to 0 for no pinning"
                            .formatted(setCount, coresPerSet, reservedCount + 1, cpus.size()));
        }
        String pid = Long.toString(ProcessHandle.current().pid());
        Commands.run(
                "taskset",
                "--all-tasks",
                "--cpu-list",
                "--pid",
                formatList(cpus.subList(reservedCount, cpus.size())),
                pid);
        return IntStream.range(0, setCount)
                .mapToObj(index -> formatList(cpus.subList(index * coresPerSet, (index + 1) * coresPerSet)))
                .toList();
    }

    /** Parses a list such as {@code 0-3,8}. */
    static List<Integer> parseList(String cpuList) {
        return Stream.of(cpuList.strip().split(",", -1))
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
    }

    static List<Integer> readAllowedCpus() throws IOException {
        return readAllowedCpus(Path.of("/proc/self"));
    }

    /** {@code task} is the directory of a process or thread in /proc. */
    static List<Integer> readAllowedCpus(Path task) throws IOException {
        return Files.readAllLines(task.resolve("status")).stream()
                .filter(line -> line.startsWith(STATUS_FIELD))
                .map(line -> parseList(line.substring(STATUS_FIELD.length())))
                .findFirst()
                .orElseThrow();
    }

    private static String formatList(List<Integer> cpus) {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
