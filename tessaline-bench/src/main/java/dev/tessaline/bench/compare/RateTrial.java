package dev.tessaline.bench.compare;

import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.TimelinePoint;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.bench.valkey.SlotSplittingDriver;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.LongSupplier;

/** Runs the loads of {@link RateTrialOptions} on one running cluster, and adds their results to a table. */
final class RateTrial {
    /** The default interval of 0.5 ms would send separate clients' requests in bursts, which saves the servers wake-ups. */
    private static final Duration UNPIPELINED_FLUSH_INTERVAL = Duration.ofNanos(50_000);

    /** Opens the connections, and lets the servers adapt to a new rate. */
    private static final Duration RAMP_DURATION = Duration.ofSeconds(1);

    private static final int PEAK_CONCURRENCY = 8192;
    private static final int OVERLOAD_FACTOR = 3;
    private static final double RECOVERY_FACTOR = 0.7;
    private static final double P99_LIMIT_MILLIS = 10;

    /** A rate with a worse median is far beyond the capacity, and so are all higher ones. */
    private static final double OVERLOADED_MEDIAN_MILLIS = 250;

    /** {@code splitsBySlot} is for a system that refuses an MGET across hash slots. */
    record Servers(String name, List<NodeAddress> addresses, LongSupplier cpuNanos, boolean splitsBySlot) {}

    private final RateTrialOptions options;
    private final Workload workload;
    private final Servers servers;
    private final RateTable table;
    private long violationCount;

    RateTrial(RateTrialOptions options, Workload workload, Servers servers, RateTable table) {
        this.options = options;
        this.workload = workload;
        this.servers = servers;
        this.table = table;
    }

    /** Returns the number of violations. */
    long runLoads() throws IOException, InterruptedException {
        LoadSettings load = LoadSettings.createDefault(options.pipelinedThreadCount);
        runChecked(RespSettings.DEFAULT, workload, load, this::measurePipelined);
        if (options.includes(RateTrialOptions.Load.UNPIPELINED) || options.includes(RateTrialOptions.Load.LIGHT)) {
            int connectionsPerThread =
                    Math.ceilDiv(options.connectionCount, servers.addresses().size() * options.unpipelinedThreadCount);
            runChecked(
                    new RespSettings(
                            RespSettings.Routing.SLOTS, connectionsPerThread, 1, RespSettings.DEFAULT.timeout(), null),
                    workload.withMgetFraction(0),
                    LoadSettings.createDefault(options.unpipelinedThreadCount)
                            .withFlushInterval(UNPIPELINED_FLUSH_INTERVAL),
                    this::measureUnpipelined);
        }
        return violationCount;
    }

    private void measurePipelined(LoadGenerator generator) throws InterruptedException {
        generator.preloadKeys();
        var saturation = new Pacing.ClosedLoop(PEAK_CONCURRENCY);
        generator.warmUp(saturation, Duration.ofSeconds(options.warmUpSeconds));
        // The fixed rates precede the peak, whose writes leave background work such as Valkey's log rewrites.
        if (options.includes(RateTrialOptions.Load.PIPELINED)) {
            measureRates(generator, "pipelined", options.pipelinedRates);
        }
        if (options.includes(RateTrialOptions.Load.PIPELINED) || options.includes(RateTrialOptions.Load.OVERLOAD)) {
            double peakRate = measurePeak(generator, "pipelined", saturation);
            if (options.includes(RateTrialOptions.Load.OVERLOAD)) {
                measureOverload(generator, peakRate);
            }
        }
        generator.readBackKeys();
    }

    private void measureUnpipelined(LoadGenerator generator) throws InterruptedException {
        var saturation = new Pacing.ClosedLoop(options.connectionCount);
        generator.warmUp(saturation, Duration.ofSeconds(options.warmUpSeconds).dividedBy(4));
        if (options.includes(RateTrialOptions.Load.UNPIPELINED)) {
            measureRates(generator, "unpipelined", options.unpipelinedRates);
            measurePeak(generator, "unpipelined", saturation);
        }
        if (options.includes(RateTrialOptions.Load.LIGHT)) {
            measureRates(generator, "light", List.of(options.lightRate));
        }
    }

    private double measurePeak(LoadGenerator generator, String load, Pacing pacing) throws InterruptedException {
        PhaseResult phase = generator.runPhase(load + " peak", pacing, options.getPeakDuration());
        table.addCell(phase.name(), servers.name(), RateTable.formatPeakCell(phase));
        return phase.requestsPerSecond();
    }

    private void measureRates(LoadGenerator generator, String load, List<Integer> rates) throws InterruptedException {
        boolean overloaded = false;
        for (int rate : rates) {
            String name = "%s %,d/s".formatted(load, rate);
            if (overloaded) {
                table.addCell(name, servers.name(), "not run");
                continue;
            }
            generator.startLoad(new Pacing.OpenLoop(rate));
            Thread.sleep(RAMP_DURATION);
            generator.endPhase("ramp");
            Thread.sleep(options.getDuration());
            PhaseResult phase = generator.stopLoad(name);
            table.addCell(name, servers.name(), RateTable.formatLatencyCell(phase));
            overloaded = phase.all().p50Millis() > OVERLOADED_MEDIAN_MILLIS;
        }
    }

    /** The recovery ends with the last second whose p99 exceeds the limit. It includes the wait for the outstanding requests. */
    private void measureOverload(LoadGenerator generator, double peakRate) throws InterruptedException {
        var reducedLoad = new Pacing.OpenLoop(RECOVERY_FACTOR * peakRate);
        PhaseResult control =
                generator.runPhase("70% of the peak, before the overload", reducedLoad, options.getDuration());
        table.addCell(control.name(), servers.name(), RateTable.formatLatencyCell(control));
        generator.startLoad(new Pacing.OpenLoop(OVERLOAD_FACTOR * peakRate));
        Thread.sleep(options.getPeakDuration());
        PhaseResult overload = generator.endPhase("overload");
        double endSeconds = generator.getElapsedSeconds();
        generator.stopLoad("overload drains");
        double recoveredSeconds = generator.getElapsedSeconds();
        generator.runPhase("recovery", reducedLoad, options.getDuration());
        List<TimelinePoint> points = generator.getTimeline().points();
        boolean recovered = true;
        var p99Text = new StringJoiner(" ", " (p99 in ms: ", ")");
        for (TimelinePoint point : points) {
            if (point.seconds() > recoveredSeconds) {
                p99Text.add(
                        LatencySummary.formatPercentile("%.0f", point.latency().p99Millis()));
                recovered = point.latency().p99Millis() <= P99_LIMIT_MILLIS;
                recoveredSeconds = recovered ? recoveredSeconds : point.seconds();
            }
        }
        table.addCell(
                "goodput at 3 times the peak, and recovery at 70%",
                servers.name(),
                "%.0f%% %s%s"
                        .formatted(
                                100 * overload.requestsPerSecond() / peakRate,
                                recovered ? "%.1f s".formatted(recoveredSeconds - endSeconds) : "not recovered",
                                p99Text));
    }

    private void runChecked(RespSettings resp, Workload chosenWorkload, LoadSettings load, RunOptions.Script script)
            throws IOException, InterruptedException {
        try (RespDriver driver = RespDriver.connect(servers.addresses(), resp);
                var generator = new LoadGenerator(
                        servers.splitsBySlot() ? new SlotSplittingDriver(driver) : driver, chosenWorkload, load)) {
            generator.measureServerCpu(servers.cpuNanos());
            script.run(generator);
            LoadReport report = generator.finishReport();
            System.out.println(report.formatSummary());
            violationCount += report.violationCount();
        }
    }
}
