package dev.tessaline.bench.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.CommandLine;

/** The entry point of {@code tessaline bench}. Exit codes: 0 success, 1 a failed run or check, 2 invalid usage. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(execute(arguments));
    }

    public static int execute(String... arguments) {
        return new CommandLine(new BenchCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setAllowOptionsAsOptionParameters(true)
                .setExecutionExceptionHandler((exception, commandLine, _) -> reportError(exception, commandLine))
                .execute(arguments);
    }

    private static int reportError(Exception exception, CommandLine commandLine) {
        switch (exception) {
            case IllegalArgumentException _, IllegalStateException _ ->
                commandLine.getErr().println("error: " + exception.getMessage());
            case IOException _, UncheckedIOException _ -> commandLine.getErr().println("error: " + exception);
            default -> exception.printStackTrace(commandLine.getErr());
        }
        return exception instanceof IllegalArgumentException
                ? CommandLine.ExitCode.USAGE
                : CommandLine.ExitCode.SOFTWARE;
    }
}
