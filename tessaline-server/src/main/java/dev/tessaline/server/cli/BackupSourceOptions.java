package dev.tessaline.server.cli;

import dev.tessaline.server.backup.store.StoreLocation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the commands that read a backup location. */
final class BackupSourceOptions {
    @Option(
            names = "--from",
            required = true,
            paramLabel = BackupStoreOptions.LABEL,
            description = BackupStoreOptions.DESCRIPTION)
    private String text = "";

    @Mixin
    private final BackupStoreOptions storeOptions = new BackupStoreOptions();

    /** A mistyped directory must not pass for one without backups, so it has to exist. */
    Supplier<StoreLocation> parseLocation() {
        Supplier<StoreLocation> location = storeOptions.parseLocation(text);
        if (location.get().s3() == null && !Files.isDirectory(Path.of(text))) {
            throw new CliException("--from %s is not a directory".formatted(text));
        }
        return location;
    }
}
