package dev.tessaline.server.process;

import dev.tessaline.core.runtime.Metrics;
import java.io.File;
import java.nio.file.Path;

/** The resource use of the node's process. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void registerGauges(Metrics metrics, Path dataDirectory) {
        Runtime runtime = Runtime.getRuntime();
        File directory = dataDirectory.toFile();
        double startTimeSeconds = System.currentTimeMillis() / 1e3;
        metrics.registerGauge("start_time_seconds", "Unix time at which the node started.", () -> startTimeSeconds);
        metrics.registerGauge("heap_used_bytes", "Java heap in use, garbage included.", () ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        metrics.registerGauge("heap_max_bytes", "Limit of the Java heap.", runtime::maxMemory);
        metrics.registerGauge(
                "disk_free_bytes", "Usable space on the data directory's file system.", directory::getUsableSpace);
        metrics.registerGauge("disk_size_bytes", "Size of the data directory's file system.", directory::getTotalSpace);
    }
}
