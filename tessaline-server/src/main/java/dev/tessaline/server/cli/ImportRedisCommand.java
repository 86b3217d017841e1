package dev.tessaline.server.cli;

import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.RedisSource;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.config.SecretFiles;
import dev.tessaline.server.exchange.RedisImporter;
import dev.tessaline.server.exchange.TransferProgress;
import dev.tessaline.server.exchange.TransferSettings;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "import-redis",
        description = "Copy the strings and hashes of a running Redis or Valkey, replacing existing values."
                + " The skipped keys are listed on standard output.")
final class ImportRedisCommand extends ExchangeCommand {
    private static final String PASSWORD_VARIABLE = "TESSALINE_SOURCE_PASSWORD";
    private static final Pattern ADDRESS = Pattern.compile("[^/@]+:\\d{1,5}");

    @Option(
            names = "--source",
            paramLabel = "HOST:PORT",
            required = true,
            description = "The server to read, or any node of its cluster.")
    private String address = "";

    @Option(names = "--source-user", paramLabel = "NAME", description = "ACL user of the source.")
    private @Nullable String user;

    @Option(
            names = "--source-password",
            paramLabel = "TEXT",
            description = "Password of the source. Default: $" + PASSWORD_VARIABLE + ".")
    private @Nullable String password;

    @Option(names = "--source-password-file", paramLabel = "FILE", description = "File that contains that password.")
    private @Nullable Path passwordFile;

    @Option(names = "--source-tls", description = "Connect to the source with TLS, and verify its certificate.")
    private boolean tlsEnabled;

    @Option(
            names = "--source-tls-ca-file",
            paramLabel = "FILE",
            description = "PEM certificates to trust for the source. Implies --source-tls.")
    private @Nullable Path authorityFile;

    @Option(names = "--source-db", paramLabel = "INDEX", description = "Database to read. Default: 0.")
    private int databaseIndex;

    @Option(names = "--match", paramLabel = "PATTERN", description = "Copy only the keys that match this glob pattern.")
    private String keyPattern = "*";

    ImportRedisCommand() {
        super("Imported");
    }

    @Override
    void transferRecords(TransferSettings settings, TransferProgress progress) throws InterruptedException {
        RedisSource source = createSource();
        ImportCommand.requireCurrentRelease(settings);
        long invalidKeyCount;
        // System.out would hide a failed write.
        try (var output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out))) {
            invalidKeyCount = RedisImporter.importKeys(source, settings, output, progress);
        } catch (IOException failure) {
            throw new CliException(
                    "cannot import from Redis: %s; stopped after %s"
                            .formatted(failure.getMessage(), progress.formatSummary()),
                    failure);
        } catch (ClientException failure) {
            if (String.valueOf(failure.getMessage()).contains("ERR syntax error")) {
                throw new CliException(
                        "import-redis needs a release later than 0.7.0 on every --host; upgrade them first", failure);
            }
            throw failure;
        }
        if (invalidKeyCount > 0) {
            throw new CliException("imported %s; standard output lists the strings and hashes that were not copied"
                    .formatted(progress.formatSummary()));
        }
    }

    private RedisSource createSource() {
        if (!ADDRESS.matcher(address).matches()) {
            throw new ConfigurationException("--source must be HOST:PORT, without a scheme or a password");
        }
        NodeOptions.checkRange(
                "the port of --source", Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)), 1, 65_535);
        NodeOptions.checkRange("--source-db", databaseIndex, 0, Integer.MAX_VALUE);
        List<String> passwords =
                SecretFiles.loadSecrets("--source-password", password, passwordFile, System.getenv(PASSWORD_VARIABLE));
        if (user != null && passwords.isEmpty()) {
            throw new ConfigurationException("--source-user needs --source-password");
        }
        return new RedisSource(
                address,
                user,
                passwords.isEmpty() ? null : passwords.getFirst(),
                ConnectionOptions.createTlsSocketFactory(tlsEnabled, "--source-tls-ca-file", authorityFile),
                databaseIndex,
                keyPattern);
    }
}
