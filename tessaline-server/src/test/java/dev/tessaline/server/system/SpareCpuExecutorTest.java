package dev.tessaline.server.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SpareCpuExecutorTest {
    /** Fields 19 and 41 of proc_pid_stat(5), counted from field 3, which follows the name. */
    private static final int NICE_INDEX = 16;

    private static final int POLICY_INDEX = 38;

    private long timeNanos;
    private long spareNanos;

    private record Priority(int policy, int niceValue) {}

    @Test
    void tasksHaveALowPriorityOnlyWhileCpuTimeIsSpare() throws Exception {
        Priority ordinary = readPriority();
        // The policy must stay: a thread of SCHED_IDLE beside a busy process holds up each safepoint for a second.
        var low = new Priority(ordinary.policy(), Math.min(19, ordinary.niceValue() + 10));
        try (var executor = new SpareCpuExecutor("test", 1, () -> timeNanos, () -> spareNanos)) {
            assertThat(runTask(executor, Duration.ZERO, 0)).isEqualTo(ordinary);
            assertThat(runTask(executor, Duration.ofSeconds(1), 0.5)).isEqualTo(low);
            assertThat(runTask(executor, Duration.ofSeconds(1), 0.5)).isEqualTo(low);
            assertThat(runTask(executor, Duration.ofSeconds(1), 0.05)).isEqualTo(ordinary);
            assertThat(runTask(executor, Duration.ofHours(1), 0.5)).isEqualTo(ordinary);
        }
    }

    @Test
    void onlyTheAllowedCpusCount() {
        List<String> lines = List.of(
                "cpu  9 9 9 999 999 0 0 0 0 0",
                "cpu0 1 2 3 100 10 6 7 8 0 0",
                "cpu1 1 2 3 200 20 6 7 8 0 0",
                "intr 12 0");

        assertThat(SpareCpuTime.sumIdleNanos(lines, BitSet.valueOf(new long[] {0b10})))
                .isEqualTo(Duration.ofMillis(2200).toNanos());
    }

    /** Returns the priority of a task that follows {@code elapsed} with {@code spareCpuCount}. */
    private Priority runTask(SpareCpuExecutor executor, Duration elapsed, double spareCpuCount) throws Exception {
        timeNanos += elapsed.toNanos();
        spareNanos += (long) (spareCpuCount * (double) elapsed.toNanos());
        var task = new FutureTask<>(SpareCpuExecutorTest::readPriority);
        executor.execute(task);
        return task.get();
    }

    private static Priority readPriority() throws Exception {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return new Priority(Integer.parseInt(fields[POLICY_INDEX]), Integer.parseInt(fields[NICE_INDEX]));
    }
}
