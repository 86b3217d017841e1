package dev.tessaline.server.cli;

import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.TextFiles;
import dev.tessaline.server.process.ProcessLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.security.Security;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the server jar. */
@Command(
        name = "tessaline",
        description = "A linearizable key-value store that runs as a ring of equal peers.",
        footer = {
            "  bench    Run checked load and fault tests (in a source checkout).",
            "  simulate Run the deterministic simulator (in a source checkout).",
            "",
            "`tessaline COMMAND --help` describes a command. Start with `tessaline demo`."
        })
public final class Main {
    /** What the JVM substitutes for a byte of an argument that it cannot decode. */
    private static final String REPLACEMENT_CHARACTER = "\uFFFD";

    private static final Pattern SECRET_VALUE_PATTERN =
            Pattern.compile("(--[a-z-]*(?:secret|password))=.*", Pattern.DOTALL);

    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            StartCommand.class,
            ProxyCommand.class,
            InitCommand.class,
            StatusCommand.class,
            CheckStopCommand.class,
            TopCommand.class,
            LocateCommand.class,
            LeaveCommand.class,
            RemoveCommand.class,
            CancelCommand.class,
            RebalanceCommand.class,
            HealingCommand.class,
            ConfirmDiskCommand.class,
            RecoverCommand.class,
            GetCommand.class,
            SetCommand.class,
            DeleteCommand.class,
            BackupCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            ImportRedisCommand.class,
            InspectCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0 && (arguments[0].equals("start") || arguments[0].equals("proxy"))) {
            ProcessLog.install();
        }
        // The JVM would keep a record for 30 s and a failed lookup for 10 s, which hides a node's new address.
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
        if (String.join("", arguments).contains(REPLACEMENT_CHARACTER)) {
            System.err.println(
                    "error: arguments must be UTF-8; for binary data use `tessaline import` or a Redis client");
            System.exit(ExitCode.USAGE);
        }
        int exitCode = createCommandLine(arguments).execute(expandHelpCommand(arguments));
        // A PrintStream never throws, so a full disk would leave a truncated result behind exit code 0.
        if (System.out.checkError() && exitCode == ExitCode.OK) {
            System.err.println("error: cannot write to standard output");
            exitCode = ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    /** Turns {@code help COMMAND} into {@code COMMAND --help}, and no command into {@code --help}. */
    private static String[] expandHelpCommand(String[] arguments) {
        if (arguments.length > 0 && !arguments[0].equals("help")) {
            return arguments;
        }
        return arguments.length > 1 ? new String[] {arguments[1], "--help"} : new String[] {"--help"};
    }

    static CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        commandLine
                .getCommandSpec()
                .version("tessaline " + Main.class.getPackage().getImplementationVersion());
        commandLine
                .getSubcommands()
                .values()
                .forEach(subcommand -> subcommand
                        .getCommandSpec()
                        .usageMessage()
                        .sortOptions(false)
                        .abbreviateSynopsis(true));
        // A key, a value or a password may start with '@' or "-h".
        return commandLine
                .setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(Main::executeCommand)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(32)
                .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
                .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
    }

    /** Help exits with 0 and runs nothing, so it must not be granted for what a script meant as an operand. */
    private static int executeCommand(ParseResult result) {
        CommandLine command = result.asCommandLineList().getLast();
        if (command.isUsageHelpRequested()
                && !command.getParseResult().matchedPositionals().isEmpty()) {
            throw new ParameterException(
                    command, "-h and --help take no operands; put -- before an operand that starts with a dash");
        }
        return new CommandLine.RunLast().execute(result);
    }

    /** Reflection over every subcommand is a large part of start-up, so only the invoked one is loaded. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            if (arguments.length > 0
                    && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(subcommand);
            }
        }
        return SUBCOMMANDS;
    }

    private static int reportUsageError(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        printError(command, describeUsageError(failure));
        UnmatchedArgumentException.printSuggestions(failure, command.getErr());
        command.getErr().printf("See `%s --help`.%n", command.getCommandSpec().qualifiedName());
        return ExitCode.USAGE;
    }

    /** Omits the value of an unknown or misplaced flag and the user of a URL, which may have a secret. */
    private static String describeUsageError(ParameterException failure) {
        String message = String.valueOf(failure.getMessage());
        if (failure instanceof UnmatchedArgumentException unmatched) {
            message = unmatched.getUnmatched().stream()
                    .filter(argument -> argument.startsWith("-"))
                    .findFirst()
                    .map(flag -> "Unknown option: '%s'".formatted(flag.split("=", -1)[0]))
                    .orElse(message);
        }
        return SECRET_VALUE_PATTERN.matcher(message).replaceAll("$1=...").replaceAll("://\\S*@", "://...@");
    }

    private static void printError(CommandLine command, String message) {
        new PrintWriter(new EscapingWriter(command.getErr()), true).println("error: " + message);
    }

    /** Prints an expected failure as one line. Any other exception is a bug, and keeps its stack trace. */
    private static int reportFailure(Exception failure, CommandLine command) throws Exception {
        int exitCode = switch (failure) {
            case ConfigurationException invalid -> invalid.isTransient() ? ExitCode.SOFTWARE : ExitCode.USAGE;
            case CliException _, ClientException _, IOException _ -> ExitCode.SOFTWARE;
            default -> throw failure;
        };
        String cause = failure instanceof FileSystemException fileFailure && fileFailure.getReason() == null
                ? ": " + TextFiles.describeFailure(fileFailure)
                : "";
        printError(command, failure.getMessage() + cause);
        return exitCode;
    }
}
