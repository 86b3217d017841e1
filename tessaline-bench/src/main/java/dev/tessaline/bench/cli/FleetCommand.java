package dev.tessaline.bench.cli;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.faults.LinkOptions;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespOptions;
import dev.tessaline.bench.resp.RespSettings;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Starts a pinned local cluster and measures it. */
@Command(
        name = "fleet",
        description =
                "Starts three nodes on pinned cores and measures the fleet workload, with server CPU time per request.")
final class FleetCommand implements Callable<Integer> {
    @Mixin
    final ClusterOptions cluster = new ClusterOptions(3, 4, "8g");

    @Mixin
    final LinkOptions links = new LinkOptions();

    @Mixin
    final MeasurementOptions measurement = new MeasurementOptions(20, 60);

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(5_000_000));

    @Mixin
    final RespOptions resp = new RespOptions(RespSettings.DEFAULT);

    @Mixin
    final RunOptions run = new RunOptions(4);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload chosenWorkload = workload.toWorkload();
        RespSettings respSettings = resp.toSettings();
        RunOptions.Script script = measurement.createScript();
        return links.runOnCluster(cluster, 0, nodes -> {
            try (RespDriver driver = RespDriver.connect(nodes.getAddresses(), respSettings)) {
                LoadReport report = run.runScript(driver, chosenWorkload, generator -> {
                    generator.measureServerCpu(nodes::getCpuNanos);
                    script.run(generator);
                });
                return report.violationCount();
            }
        });
    }
}
