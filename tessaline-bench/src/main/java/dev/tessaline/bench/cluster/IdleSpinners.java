package dev.tessaline.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps CPUs from halting, with processes that run only when nothing else does. On a busy host a halted virtual CPU can
 * take milliseconds to resume, which would count as latency of the system under test. Linux only.
 *
 * <p>They are not threads of this JVM, because each of its safepoints would wait for them to be scheduled.
 */
final class IdleSpinners {
    private IdleSpinners() {}

    /** Occupies each of {@code cpus} until the calling thread ends. The program is built in {@code directory}. */
    static void start(List<Integer> cpus, Path directory) throws IOException, InterruptedException {
        String program =
                Commands.compileResource(IdleSpinners.class, "idle_spinner.c", directory.resolve("idle_spinner"));
        for (int cpu : cpus) {
            new ProcessBuilder("taskset", "--cpu-list", Integer.toString(cpu), "chrt", "--idle", "0", program)
                    .inheritIO()
                    .start();
        }
    }
}
