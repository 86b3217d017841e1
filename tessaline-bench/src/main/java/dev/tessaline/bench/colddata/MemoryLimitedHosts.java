package dev.tessaline.bench.colddata;

import dev.tessaline.bench.cluster.NodeHosts;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs each node in a new memory cgroup, whose limit includes the page cache. Close it after the nodes have ended. */
public final class MemoryLimitedHosts implements NodeHosts, Closeable {
    private static final String ENTER_SCRIPT = "echo $$ > \"$0/cgroup.procs\" && exec \"$@\"";

    private final NodeHosts hosts;
    private final Path parent;
    private final String limitFileName;
    private final long limitBytes;
    private final List<Path> cgroups = new ArrayList<>();

    public MemoryLimitedHosts(NodeHosts hosts, Path parent, long limitBytes) {
        this.hosts = hosts;
        this.parent = parent;
        this.limitBytes = limitBytes;
        limitFileName = Stream.of("memory.max", "memory.limit_in_bytes")
                .filter(name -> Files.exists(parent.resolve(name)) && Files.isWritable(parent))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("--cgroup must be a writable memory cgroup, got " + parent));
    }

    /** Returns this process's memory cgroup, so that the limits of this process also apply to the nodes. */
    public static Path findOwnCgroup() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
                .map(line -> line.split(":", 3))
                .filter(fields -> fields[1].equals("memory"))
                .map(fields -> Path.of("/sys/fs/cgroup/memory", fields[2]))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "with cgroup v2, --cgroup must name a cgroup that has 'memory' in its cgroup.subtree_control"));
    }

    @Override
    public Host createHost(int nodeIndex) throws IOException, InterruptedException {
        Path cgroup = Files.createTempDirectory(parent, "tessaline-bench-");
        cgroups.add(cgroup);
        Files.writeString(cgroup.resolve(limitFileName), Long.toString(limitBytes));
        return hosts.createHost(nodeIndex).appendPrefix(List.of("sh", "-c", ENTER_SCRIPT, cgroup.toString()));
    }

    @Override
    public void close() throws IOException {
        for (Path cgroup : cgroups) {
            Files.delete(cgroup);
        }
    }
}
