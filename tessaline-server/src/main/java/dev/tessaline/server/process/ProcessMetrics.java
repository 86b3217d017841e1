package dev.tessaline.server.process;

import com.sun.management.OperatingSystemMXBean;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.monitoring.PauseMeter;
import dev.tessaline.server.monitoring.PrometheusMetrics;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.transport.EventLoops;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;

/** The resource use of the node's process. */
final class ProcessMetrics {
    private static final Duration LOOP_PROBE_INTERVAL = Duration.ofSeconds(1);

    private ProcessMetrics() {}

    /** Samples how late a timer fires on each loop, which is how long a request waits for that thread. */
    static void monitorLoopDelay(Metrics metrics, EventLoops loops) {
        String name = "event_loop_delay_seconds";
        String help = "Lateness of a timer, sampled once per second on each event loop.";
        scheduleProbe(loops.getControlLoop(), metrics.registerTimer(name, help, "loop", "control"));
        loops.getDataLoops().forEach(loop -> scheduleProbe(loop, metrics.registerTimer(name, help, "loop", "data")));
    }

    private static void scheduleProbe(EventLoop loop, Metrics.Timer delays) {
        long dueTimeNanos = System.nanoTime() + LOOP_PROBE_INTERVAL.toNanos();
        loop.schedule(LOOP_PROBE_INTERVAL, () -> {
            delays.recordNanos(System.nanoTime() - dueTimeNanos);
            scheduleProbe(loop, delays);
        });
    }

    static void registerCounters(PrometheusMetrics metrics, PauseMeter pauseMeter) {
        metrics.registerCounterSource(
                "process_paused_seconds",
                "Time in pauses of the whole process of at least 25 ms.",
                pauseMeter::getPausedSeconds);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        metrics.registerCounterSource(
                "process_cpu_seconds", "CPU time of the process.", () -> system.getProcessCpuTime() / 1e9);
        metrics.registerCounterSource(
                "gc_seconds",
                "Elapsed time of garbage collections. With the default collector, requests wait meanwhile.",
                () -> ManagementFactory.getGarbageCollectorMXBeans().stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum()
                        / 1e3);
    }

    static void registerGauges(Metrics metrics) {
        Runtime runtime = Runtime.getRuntime();

        double startTimeSeconds = System.currentTimeMillis() / 1e3;
        metrics.registerGauge("start_time_seconds", "Unix time at which the process started.", () -> startTimeSeconds);
        metrics.registerGauge("heap_used_bytes", "Java heap in use, garbage included.", () ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        metrics.registerGauge("heap_max_bytes", "Limit of the Java heap.", runtime::maxMemory);
    }

    static void registerGauges(Metrics metrics, Path dataDirectory) {
        registerGauges(metrics);
        File directory = DataDirectory.getRecordsDirectory(dataDirectory).toFile();
        metrics.registerGauge(
                "disk_free_bytes", "Usable space on the file system of the records.", directory::getUsableSpace);
        metrics.registerGauge("disk_size_bytes", "Size of the file system of the records.", directory::getTotalSpace);
    }
}
