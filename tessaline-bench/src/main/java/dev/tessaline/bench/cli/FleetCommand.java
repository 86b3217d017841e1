package dev.tessaline.bench.cli;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.faults.TestbedOptions;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespOptions;
import dev.tessaline.bench.resp.RespSettings;
import java.io.IOException;
import java.util.Set;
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
    final TestbedOptions options = new TestbedOptions(new ClusterOptions(3, 4, "8g"), new RunOptions(4));

    @Mixin
    final MeasurementOptions measurement = new MeasurementOptions(20, 60);

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(5_000_000));

    @Mixin
    final RespOptions resp = new RespOptions(RespSettings.DEFAULT);

    @Override
    public Integer call() throws IOException, InterruptedException {

        RunOptions.Script script = measurement.createScript();
        return options.runScript(
                Set.of(), 0, workload.toWorkload(), resp.toSettings(), (_, _, generator) -> script.run(generator));
    }
}
