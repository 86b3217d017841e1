package dev.tessaline.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The clock ticks for which this machine's CPUs have run, and have waited for the hypervisor. */
record CpuTimes(long runnableTicks, long stealTicks) {
    private static final int IDLE_INDEX = 3;
    private static final int IO_WAIT_INDEX = 4;
    private static final int STEAL_INDEX = 7;

    static CpuTimes read() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            long[] ticks = Stream.of(lines.findFirst().orElseThrow().split(" +", -1))
                    .skip(1)
                    .limit(STEAL_INDEX + 1)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new CpuTimes(
                    LongStream.of(ticks).sum() - ticks[IDLE_INDEX] - ticks[IO_WAIT_INDEX], ticks[STEAL_INDEX]);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    double computeStealPercent(CpuTimes start) {
        return 100.0 * (stealTicks - start.stealTicks) / Math.max(1, runnableTicks - start.runnableTicks);
    }
}
