package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Takes CPU time from nodes as a crowded host does, by stopping them for part of every 6 ms, until it is closed. */
public final class CpuLimiter implements AutoCloseable {
    private static final long PERIOD_MICROS = 6000;

    private final String program;
    private final long runMicros;
    private final List<Process> processes = new ArrayList<>();

    /** Builds its program in {@code directory}, with a C compiler. Nodes keep {@code remainingFraction} of their CPU time. */
    public CpuLimiter(Path directory, double remainingFraction) throws IOException, InterruptedException {
        program = Commands.compileResource(CpuLimiter.class, "cpu_limiter.c", directory.resolve("cpu_limiter"));
        runMicros = Math.round(remainingFraction * PERIOD_MICROS);
    }

    public void limitNodes(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess node : nodes) {
            processes.add(new ProcessBuilder(
                            program,
                            Long.toString(node.getPid()),
                            Long.toString(runMicros),
                            Long.toString(PERIOD_MICROS - runMicros))
                    .inheritIO()
                    .start());
        }
    }

    @Override
    public void close() {
        processes.forEach(Process::destroy);
        processes.forEach(process -> process.onExit().join());
    }
}
