package dev.tessaline.server.cli;

import dev.tessaline.server.config.TextFiles;
import dev.tessaline.server.exchange.Exporter;
import dev.tessaline.server.exchange.TransferProgress;
import dev.tessaline.server.exchange.TransferSettings;
import dev.tessaline.server.storage.directory.DurableFiles;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write every key of the cluster as JSON Lines.")
final class ExportCommand extends ExchangeCommand {
    @Parameters(paramLabel = "FILE", arity = "0..1", description = "Output file. Default: standard output.")
    private Path file = STANDARD_STREAM;

    ExportCommand() {
        super("Exported");
    }

    @Override
    void transferRecords(TransferSettings settings, TransferProgress progress) throws InterruptedException {
        try {
            if (file.equals(STANDARD_STREAM)) {
                // System.out would hide a failed write.
                Exporter.exportRecords(settings, new FileOutputStream(FileDescriptor.out), progress);
            } else {
                exportToFile(settings, progress);
            }
        } catch (IOException failure) {
            throw new CliException(
                    "cannot export to %s: %s".formatted(file, TextFiles.describeFailure(failure)), failure);
        }
    }

    /** The file appears only when it is complete and synced, so a failed export never replaces an earlier one. */
    private void exportToFile(TransferSettings settings, TransferProgress progress)
            throws IOException, InterruptedException {
        if (Files.isSymbolicLink(file) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw new IOException("not a regular file; omit FILE to write to standard output");
        }
        Path partialFile =
                Files.createTempFile(file.toAbsolutePath().resolveSibling("."), file.getFileName() + ".", ".partial");
        partialFile.toFile().deleteOnExit();
        try (FileOutputStream output = new FileOutputStream(partialFile.toFile())) {
            Exporter.exportRecords(settings, output, progress);
            output.getFD().sync();
        }
        Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncParentDirectory(file);
    }
}
