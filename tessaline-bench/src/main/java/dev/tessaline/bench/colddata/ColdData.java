package dev.tessaline.bench.colddata;

import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keys with values of three sizes, each size with a checked generator of its own. Hashing scatters them among the hot
 * keys. Reads are uniform, and a third of the requests overwrite keys in turn. Confined to the controlling thread.
 */
final class ColdData implements AutoCloseable {
    /** @param byteFraction the share of the stored bytes, and of the bytes of the traffic */
    private record SizeClass(int valueBytes, double byteFraction) {}

    private static final List<SizeClass> SIZE_CLASSES =
            List.of(new SizeClass(2 << 10, 0.1), new SizeClass(32 << 10, 0.45), new SizeClass(1 << 20, 0.45));

    private final List<LoadGenerator> generators = new ArrayList<>();
    private final long totalBytes;

    ColdData(Driver driver, long totalBytes, int firstKeyNumber, long seed) {
        this.totalBytes = totalBytes;
        int nextKeyNumber = firstKeyNumber;
        for (SizeClass sizeClass : totalBytes == 0 ? List.<SizeClass>of() : SIZE_CLASSES) {
            int valueBytes = sizeClass.valueBytes();
            int keyCount = Math.toIntExact((long) Math.ceil(totalBytes * sizeClass.byteFraction() / valueBytes));
            var workload = Workload.createUniform(keyCount, 1.0 / 3, valueBytes, nextKeyNumber);
            var settings = new LoadSettings(
                    1,
                    seed + valueBytes,
                    Duration.ofSeconds(1),
                    null,
                    phase -> printLine(workload, phase.formatLine()));
            generators.add(new LoadGenerator(driver, workload, settings));
            nextKeyNumber += keyCount;
        }
    }

    void preloadKeys() {
        generators.forEach(LoadGenerator::preloadKeys);
    }

    void startTraffic(long bytesPerSecond) {
        double requestsPerKeyAndSecond = (double) bytesPerSecond / totalBytes;
        for (LoadGenerator generator : generators) {
            generator.startLoad(new Pacing.OpenLoop(Math.max(
                    1, requestsPerKeyAndSecond * generator.getWorkload().keyCount())));
        }
    }

    void stopTraffic() {
        generators.forEach(generator -> generator.stopLoad("traffic"));
    }

    /** Reads every key back, ends the histories, and returns the number of violations. */
    long verifyKeys() {
        long violationCount = 0;
        for (LoadGenerator generator : generators) {
            generator.readBackKeys();
            LoadReport report = generator.finishReport();
            printLine(generator.getWorkload(), report.formatSummary());
            violationCount += report.violationCount();
        }
        return violationCount;
    }

    @Override
    public void close() {
        generators.forEach(LoadGenerator::close);
    }

    private static void printLine(Workload workload, String text) {
        System.out.printf("Cold values of %4d KiB: %s%n", workload.valueSizeBytes() >> 10, text);
    }
}
