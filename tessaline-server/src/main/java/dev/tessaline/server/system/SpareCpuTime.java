package dev.tessaline.server.system;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts the time in which the CPUs of this process were idle, or ran its tasks of a low priority. Thread-safe. */
final class SpareCpuTime {
    /** The CPU's number, and then its times: user, nice, system, idle and iowait. */
    private static final Pattern CPU_LINE = Pattern.compile("cpu(\\d+) \\d+ \\d+ \\d+ (\\d+) (\\d+)");

    private static final long NANOS_PER_TICK = 10_000_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final AtomicLong LOW_PRIORITY_NANOS = new AtomicLong();

    private SpareCpuTime() {}

    /** The calling thread keeps the priority. */
    static void runWithLowPriority(Runnable task) {
        NativeThread.CALLING_THREAD.lowerPriority();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        try {
            task.run();
        } finally {
            LOW_PRIORITY_NANOS.addAndGet(THREADS.getCurrentThreadCpuTime() - startNanos);
        }
    }

    /** Returns a total that stands still if the kernel's statistics cannot be read. */
    static long readNanos() {
        try {
            return LOW_PRIORITY_NANOS.get()
                    + sumIdleNanos(
                            Files.readAllLines(Path.of("/proc/stat")),
                            NativeThread.getMainThread().getCpus());
        } catch (IOException _) {
            return 0;
        }
    }

    static long sumIdleNanos(List<String> statLines, BitSet cpus) {
        long tickCount = 0;
        for (String line : statLines) {
            Matcher times = CPU_LINE.matcher(line);
            if (times.lookingAt() && cpus.get(Integer.parseInt(times.group(1)))) {
                tickCount += Long.parseLong(times.group(2)) + Long.parseLong(times.group(3));
            }
        }
        return tickCount * NANOS_PER_TICK;
    }
}
