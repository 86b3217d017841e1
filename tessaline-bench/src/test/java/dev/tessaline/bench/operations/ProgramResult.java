package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** The outcome of a program that ran to its end. */
record ProgramResult(List<String> command, int exitCode, String output, String errors) {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final Path EXTERNAL_TEST_DIRECTORY = Path.of("src/test/external");

    static ProgramResult runProgram(Object... arguments) throws IOException, InterruptedException {
        List<String> command = Stream.of(arguments).map(Object::toString).toList();
        Process process =
                Commands.createBuilder(command).redirectErrorStream(false).start();
        process.getOutputStream().close();
        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            Future<String> output =
                    readers.submit(() -> process.inputReader(UTF_8).readAllAsString());
            Future<String> errors =
                    readers.submit(() -> process.errorReader(UTF_8).readAllAsString());
            if (!process.waitFor(TIMEOUT)) {
                process.toHandle().destroyForcibly();
            }
            return new ProgramResult(command, process.waitFor(), output.get().strip(), errors.get());
        } catch (ExecutionException failure) {
            throw new IOException(failure);
        }
    }

    static ProgramResult runTessaline(Object... arguments) throws IOException, InterruptedException {
        return runProgram(Stream.concat(Stream.of(Commands.getLauncher()), Stream.of(arguments))
                .toArray());
    }

    static String formatHostFlag(NodeProcess node) {
        return "--host=" + node.getAddress();
    }

    /** Asserts exit code 0 and returns the standard output. */
    String assertSuccess() {
        assertThat(exitCode).as("%s", this).isZero();
        return output;
    }

    /** Asserts a failure with {@code expectedMessage} and without a stack trace. */
    void assertFailure(int expectedExitCode, String expectedMessage) {
        assertThat(exitCode).as("%s", this).isEqualTo(expectedExitCode);
        assertThat(errors).contains(expectedMessage).doesNotContain("\tat ");
    }
}
