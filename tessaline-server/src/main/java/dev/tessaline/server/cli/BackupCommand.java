package dev.tessaline.server.cli;

import picocli.CommandLine.Command;

@Command(
        name = "backup",
        description = "Create, list, verify, restore and prune backups in a shared directory or on S3.",
        subcommands = {
            BackupCreateCommand.class,
            BackupListCommand.class,
            BackupVerifyCommand.class,
            BackupRestoreCommand.class,
            BackupAbandonRestoreCommand.class,
            BackupPruneCommand.class
        })
final class BackupCommand {}
