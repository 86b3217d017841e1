package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.ClusterIdentity;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.AddressConverter;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.exchange.TransferProgress;
import dev.tessaline.server.exchange.TransferSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags and progress reports that {@code export}, {@code import} and {@code import-redis} share. */
abstract class ExchangeCommand implements Callable<Integer> {
    /** The file name that denotes standard input or standard output. */
    static final Path STANDARD_STREAM = Path.of("-");

    static final int DEFAULT_CONNECTION_COUNT = 8;

    private static final int MAX_CONNECTION_COUNT = 256;
    private static final int FURTHER_HOST_TIMEOUT_MILLIS = 2000;
    private static final long REPORT_INTERVAL_SECONDS = 2;

    @Option(
            names = "--host",
            paramLabel = "HOST:PORT",
            split = ",",
            converter = AddressConverter.class,
            defaultValue = ConnectionOptions.DEFAULT_ADDRESS,
            description = "Nodes to spread the requests over and to fail over between. Default: ${DEFAULT-VALUE}.")
    private List<NodeAddress> addresses = new ArrayList<>();

    @Option(
            names = "--connections",
            paramLabel = "COUNT",
            description = "Parallel connections. Default: 8, and for import 8 per host, up to 32.")
    private @Nullable Integer requestedConnectionCount;

    @Mixin
    private final ConnectionOptions connectionOptions = new ConnectionOptions();

    private final String progressPrefix;

    ExchangeCommand(String progressPrefix) {
        this.progressPrefix = progressPrefix;
    }

    abstract void transferRecords(TransferSettings settings, TransferProgress progress) throws InterruptedException;

    int getDefaultConnectionCount(int hostCount) {
        return DEFAULT_CONNECTION_COUNT;
    }

    @Override
    public final Integer call() throws InterruptedException {
        int connectionCount =
                Objects.requireNonNullElse(requestedConnectionCount, getDefaultConnectionCount(addresses.size()));
        NodeOptions.checkRange("--connections", connectionCount, 1, MAX_CONNECTION_COUNT);
        TransferSettings settings = new TransferSettings(
                addresses, connectionOptions.createSettings(), connectionCount, new ClusterIdentity());
        checkAnyHostServes(settings);
        TransferProgress progress = new TransferProgress();
        Runnable report = () -> System.err.println(progressPrefix + " " + progress.formatSummary());
        try (ScheduledExecutorService reporter = Executors.newSingleThreadScheduledExecutor()) {
            var _ = reporter.scheduleWithFixedDelay(
                    report, REPORT_INTERVAL_SECONDS, REPORT_INTERVAL_SECONDS, TimeUnit.SECONDS);
            transferRecords(settings, progress);
        } finally {
            progress.formatWarnings().forEach(System.err::println);
        }
        report.run();
        return CommandLine.ExitCode.OK;
    }

    /**
     * The transfer retries for a minute, which is too long to wait for the report of a mistyped address. All hosts are compared, so
     * that nothing is written to another cluster; one that does not answer now is compared when the transfer connects to it.
     */
    private void checkAnyHostServes(TransferSettings settings) {
        boolean served = false;
        for (int index = 0; index < addresses.size(); index++) {
            try (NodeClient client = served
                    ? new NodeClient(addresses.get(index), settings.clientSettings(), FURTHER_HOST_TIMEOUT_MILLIS)
                    : new NodeClient(addresses.get(index), settings.clientSettings())) {
                settings.cluster().checkNode(client);
                served = true;
            } catch (ClientException failure) {
                served |= failure.getKind() == ClientException.Kind.TEMPORARY;
                if (failure.getKind() == ClientException.Kind.PERMANENT || (!served && index == addresses.size() - 1)) {
                    throw failure;
                }
            }
        }
    }
}
