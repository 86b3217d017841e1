package dev.tessaline.bench.cli;

import dev.tessaline.bench.audit.AuditCommand;
import dev.tessaline.bench.backup.BackupBenchCommand;
import dev.tessaline.bench.colddata.ColdDataCommand;
import dev.tessaline.bench.compare.CompareCommand;
import dev.tessaline.bench.compare.RatesCommand;
import dev.tessaline.bench.counters.CountersCommand;
import dev.tessaline.bench.jmh.MicrobenchmarkCommand;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.load.WorkloadOptions;
import dev.tessaline.bench.repair.CatchUpCommand;
import dev.tessaline.bench.repair.RebuildCommand;
import dev.tessaline.bench.repair.StreamingCommand;
import dev.tessaline.bench.report.MergeCommand;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespOptions;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.bench.scale.ScaleCommand;
import dev.tessaline.bench.scale.ScalePlotCommand;
import dev.tessaline.bench.scale.ScaleReportCommand;
import dev.tessaline.bench.stress.StressCommand;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends checked load to a running cluster. */
@Command(
        name = "tessaline bench",
        description =
                "Sends the fleet workload to a running cluster and checks every answer. It overwrites the keys vehicle:0000000000 and up.",
        showDefaultValues = true,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpAutoWidth = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            FleetCommand.class,
            MergeCommand.class,
            CompareCommand.class,
            RatesCommand.class,
            CountersCommand.class,
            StressCommand.class,
            ColdDataCommand.class,
            CatchUpCommand.class,
            StreamingCommand.class,
            RebuildCommand.class,
            BackupBenchCommand.class,
            ScenarioCommand.class,
            FaultsCommand.class,
            AuditCommand.class,
            ScaleCommand.class,
            ScaleReportCommand.class,
            ScalePlotCommand.class,
            MicrobenchmarkCommand.class,
            CheckHistoryCommand.class,
        })
final class BenchCommand implements Callable<Integer> {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:7379",
            description = "Client addresses of nodes.")
    List<String> hosts = new ArrayList<>();

    @Mixin
    final MeasurementOptions measurement = new MeasurementOptions(5, 10);

    @Mixin
    final WorkloadOptions workload = new WorkloadOptions(Workload.createFleet(100_000));

    @Mixin
    final RespOptions resp = new RespOptions(RespSettings.DEFAULT);

    @Mixin
    final RunOptions run = new RunOptions(2);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload chosenWorkload = workload.toWorkload();
        RunOptions.Script script = measurement.createScript();
        try (RespDriver driver =
                RespDriver.connect(hosts.stream().map(NodeAddress::parse).toList(), resp.toSettings())) {
            return run.runScript(driver, chosenWorkload, script).violationCount() == 0 ? 0 : 1;
        }
    }
}
