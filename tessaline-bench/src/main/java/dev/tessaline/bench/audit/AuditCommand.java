package dev.tessaline.bench.audit;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.faults.PrivateNetwork;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one audit, on a cluster of its own or on one whose faults somebody else injects. */
@Command(
        name = "audit",
        description =
                "Records all kinds of data commands during faults, and checks the record with a second, independent checker.")
public final class AuditCommand implements Callable<Integer> {
    private static final int CLUSTER_SIZE = 6;

    @Spec
    @Nullable
    CommandSpec commandSpec;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description = "Start a cluster and run one of ${COMPLETION-CANDIDATES}.")
    @Nullable
    AuditScenario scenario;

    @Option(names = "--memory", paramLabel = "SIZE", description = "Memory of each node of a scenario.")
    String memory = "128m";

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The bin/tessaline that starts a scenario's nodes, such as one from bin/build-commit.")
    String launcher = Commands.getLauncher();

    @Option(
            names = "--bulk-keys",
            paramLabel = "COUNT",
            description = "Keys of 3 KiB to preload. Table loads need about 500 per MiB of a node's memory.")
    int bulkKeyCount = 70_000;

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Use a running cluster, which must have no key that starts with `audit:`.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the load with --host.")
    int durationSeconds = 60;

    @Option(
            names = "--clock-tolerance-ms",
            paramLabel = "MILLIS",
            description = "Largest difference between a node's clock and this one, for the check of expiry.")
    long clockToleranceMillis = 100;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Empty directory for the record, and the nodes' data and logs.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        if ((scenario == null) == hosts.isEmpty()) {
            throw new IllegalArgumentException("expected exactly one of --scenario and --host");
        }
        if (scenario == AuditScenario.UPGRADE && launcher.equals(Commands.getLauncher())) {
            throw new IllegalArgumentException("--scenario upgrade needs the --launcher of an earlier release");
        }
        Arguments.checkRange("--bulk-keys", bulkKeyCount, BulkKeys.POPULAR_KEY_COUNT, Integer.MAX_VALUE);
        if (!PathUtils.isEmptyDirectory(Files.createDirectories(directory))) {
            throw new IllegalArgumentException("--directory must be empty, got " + directory);
        }
        if (scenario != null && !PrivateNetwork.isEntered()) {
            return PrivateNetwork.runInside(Objects.requireNonNull(commandSpec));
        }
        Recording recording = new Recording();
        if (launcher.equals(Commands.getLauncher())) {
            recording.enableConditionalWrites();
        }
        try {
            if (scenario == null) {
                recordRunningCluster(recording);
            } else {
                recordScenario(recording, scenario);
            }
        } catch (IllegalStateException exception) {
            recording.addViolation("the run ended early: " + exception.getMessage());
        }
        recording.writeCalls(directory.resolve("calls.jsonl.gz"));
        long offsetMillis = scenario == null ? 0 : scenario.getMaxTimeError().toMillis();
        Verdict.checkRecording(recording, clockToleranceMillis + offsetMillis);
        if (launcher.equals(Commands.getLauncher())) {
            Verdict.checkRefusalCodes(recording);
        }
        int violationCount = recording.getViolations().size();
        if (violationCount == 0) {
            ClusterOptions.deleteDataDirectories(createClusterSettings());
        }
        System.out.println(violationCount == 0 ? "Passed." : "Failed with %d violations.".formatted(violationCount));
        return violationCount == 0 ? 0 : 1;
    }

    private ClusterSettings createClusterSettings() {
        return new ClusterSettings(
                directory.toAbsolutePath(),
                memory,
                List.of(),
                scenario == null ? List.of() : scenario.getStartArguments(),
                "-XX:TieredStopAtLevel=1",
                launcher);
    }

    private void recordRunningCluster(Recording recording) throws IOException, InterruptedException {
        List<NodeAddress> addresses = hosts.stream().map(NodeAddress::parse).toList();
        Traffic traffic = new Traffic(recording, () -> addresses);
        traffic.startStandardClients(bulkKeyCount, new CommandMix(recording));
        recording.logEvent("the load has started");
        AuditedCluster.sleepSeconds(durationSeconds);
        traffic.stopClients();
        traffic.readBackKeys(recording);
    }

    private void recordScenario(Recording recording, AuditScenario chosen) throws IOException, InterruptedException {
        try (Testbed testbed =
                new Testbed(createClusterSettings(), new LoopbackHosts(0), CLUSTER_SIZE, chosen.getTestbedFeatures())) {
            testbed.startProxies(chosen.getProxyCount());
            AuditedCluster audit = new AuditedCluster(testbed, recording, new BulkKeys(recording, bulkKeyCount));
            Traffic traffic = new Traffic(recording, audit::getAddresses);
            traffic.startStandardClients(bulkKeyCount, new CommandMix(recording, chosen.getReportLead()));
            try {
                audit.restoreCluster();
                recording.logEvent("bytes in the tables before the faults: " + audit.sumMetric("storage_data_bytes"));
                audit.expectServedWithoutFault();
                chosen.injectFaults(audit);
                audit.restoreCluster();
                if (chosen == AuditScenario.UPGRADE) {
                    recording.enableConditionalWrites();
                }
                audit.expectServedWithoutFault();
                recording.logEvent("bytes that have left the storage logs: " + audit.sumMetric("storage_data_bytes"));
                // Without the third rack, the final reads depend on the two that the scenarios damage most.
                audit.killNodes(audit.getRack(2));
                audit.recordExport(audit.getRack(0).getFirst());
            } finally {
                traffic.stopClients();
                audit.cluster.saveStatusFiles();
            }
            List<NodeAddress> survivors = audit.cluster.getAddressesExcept(audit.getRack(2));
            new Traffic(recording, () -> survivors).readBackKeys(recording);
            if (chosen.isReplicaComparisonNeeded()) {
                audit.compareReplicas(bulkKeyCount);
            }
            audit.unmountDisks();
        }
    }
}
