package dev.tessaline.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.TextFiles;
import dev.tessaline.server.exchange.Importer;
import dev.tessaline.server.exchange.TransferProgress;
import dev.tessaline.server.exchange.TransferSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description =
                "Store the keys of a JSON Lines file, replacing existing values. A record with an event time does not replace a later value.")
final class ImportCommand extends ExchangeCommand {
    private static final int RELEASE_CHECK_TIMEOUT_MILLIS = 2000;
    private static final Pattern OLD_RELEASE = Pattern.compile("tessaline_version:0\\.[0-6]\\.");

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "Input file. Default: standard input.")
    private Path file = STANDARD_STREAM;

    ImportCommand() {
        super("Imported");
    }

    /** A connection awaits each window of replies, so a host needs several to stay busy. The limit bounds the heap for large values. */
    @Override
    int getDefaultConnectionCount(int hostCount) {
        return DEFAULT_CONNECTION_COUNT * Math.min(hostCount, 4);
    }

    @Override
    void transferRecords(TransferSettings settings, TransferProgress progress) throws InterruptedException {
        requireCurrentRelease(settings);
        try (InputStream input = file.equals(STANDARD_STREAM) ? System.in : Files.newInputStream(file)) {
            Importer.importRecords(settings, input, progress);
        } catch (IOException failure) {
            throw new CliException(
                    "cannot import %s: %s; stopped after %s"
                            .formatted(file, TextFiles.describeFailure(failure), progress.formatSummary()),
                    failure);
        }
    }

    /** An upgraded node refuses an import during the upgrade, but an older one would store hidden records. */
    static void requireCurrentRelease(TransferSettings settings) {
        settings.addresses().forEach(address -> checkAvailableHost(address, settings));
        settings.cluster().setAdditionalCheck(ImportCommand::checkRelease);
    }

    private static void checkRelease(NodeClient client) {
        String info = new String((byte[]) Objects.requireNonNull(client.executeCommand("INFO", "server")), UTF_8);
        if (OLD_RELEASE.matcher(info).find()) {
            throw new CliException(
                    "import needs release 0.7.0 or later on every node, and %s has an earlier one; finish the upgrade first"
                            .formatted(client.getAddress()));
        }
    }

    private static void checkAvailableHost(NodeAddress address, TransferSettings settings) {
        try (var client = new NodeClient(address, settings.clientSettings(), RELEASE_CHECK_TIMEOUT_MILLIS)) {
            checkRelease(client);
        } catch (ClientException _) {
            // Such a host is checked when the import connects to it.
        }
    }
}
