package dev.tessaline.server.cli;

import dev.tessaline.server.config.TextFiles;
import dev.tessaline.server.jsonlines.Importer;
import dev.tessaline.server.jsonlines.TransferProgress;
import dev.tessaline.server.jsonlines.TransferSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description =
                "Store the keys of a JSON Lines file, replacing existing values. A record with an event time does not replace a later value.")
final class ImportCommand extends JsonLinesCommand {
    @Parameters(paramLabel = "FILE", arity = "0..1", description = "Input file. Default: standard input.")
    private Path file = STANDARD_STREAM;

    ImportCommand() {
        super("Imported");
    }

    @Override
    void transferRecords(TransferSettings settings, TransferProgress progress) throws InterruptedException {
        try (InputStream input = file.equals(STANDARD_STREAM) ? System.in : Files.newInputStream(file)) {
            Importer.importRecords(settings, input, progress);
        } catch (IOException failure) {
            throw new CliException(
                    "cannot import %s: %s; stopped after %s"
                            .formatted(file, TextFiles.describeFailure(failure), progress.formatSummary()),
                    failure);
        }
    }
}
