package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit codes of single processes, which need no cluster. */
class ExitCodeIT {
    @ParameterizedTest
    @CsvSource({"set, -hQ3v_9, VALUE", "del, -hQ3v_9, -hQ3v_9", "set, -h, put -- before", "del, --help, put -- before"})
    void operandThatLooksLikeHelpIsAUsageError(String command, String operand, String expectedMessage)
            throws Exception {
        runTessaline(command, "key", operand).assertFailure(2, expectedMessage);
    }

    @Test
    void helpWithoutOperandsSucceeds() throws Exception {
        assertThat(runTessaline("set", "-h").assertSuccess()).contains("Usage: tessaline set");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TESSALINE_JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"})
    void optionsOfANodeNeitherBreakACommandNorReachItsOutput(String variable) throws Exception {
        String options =
                "-XX:+UseG1GC -Xms4g -Xlog:gc -javaagent:/missing.jar -Dcom.sun.management.jmxremote.port=invalid";

        ProgramResult result = runProgram("env", variable + "=" + options, Commands.getLauncher(), "--version");

        assertThat(result.assertSuccess()).matches("tessaline \\S+");
    }

    @Test
    void warningsOfTheJvmGoToStandardError() throws Exception {
        ProgramResult result = runProgram(
                "env",
                "TESSALINE_COMMAND_JAVA_OPTS=-XX:NewSize=64m -XX:MaxNewSize=32m",
                Commands.getLauncher(),
                "--version");

        assertThat(result.assertSuccess()).matches("tessaline \\S+");
        assertThat(result.errors()).contains("[warning]", "NewSize");
    }

    @Test
    void unwritableOutputIsAFailure() throws Exception {
        runProgram("bash", "-c", "\"$0\" --version >/dev/full", Commands.getLauncher())
                .assertFailure(1, "cannot write to standard output");
    }

    @Test
    void blankNodeBeyondLoopbackNeedsAClusterName(@TempDir Path directory) throws Exception {
        runTessaline(
                        "start",
                        "--name=n1",
                        "--rack=r1",
                        "--memory=256m",
                        "--data-dir=" + directory.resolve("data"),
                        "--port=" + new LoopbackHosts(0).createHost(0).address().port(),
                        "--listen=0.0.0.0",
                        "--advertise=127.0.0.1",
                        "--cluster-secret=" + UUID.randomUUID(),
                        "--password=" + UUID.randomUUID())
                .assertFailure(2, "needs --cluster-name");
    }

    @Test
    void nodeIgnoresSighupAndStopsWhileItsListenNameDoesNotResolve(@TempDir Path directory) throws Exception {
        Path logFile = directory.resolve("node.log");
        ProcessBuilder builder = Commands.createBuilder(List.of(
                        Commands.getLauncher(),
                        "start",
                        "--name=n1",
                        "--rack=r1",
                        "--memory=256m",
                        "--data-dir=" + directory.resolve("data"),
                        "--listen=node.invalid",
                        "--insecure"))
                .redirectOutput(logFile.toFile());
        // An empty hosts file keeps the lookup off the network.
        builder.environment()
                .put("TESSALINE_JAVA_OPTS", "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")));
        Process process = builder.start();
        try {
            Polling.waitUntil(
                    "the node retries the lookup",
                    TIMEOUT,
                    () -> Files.readString(logFile).contains("does not resolve"));

            runProgram("bash", "-c", "kill -HUP " + process.pid()).assertSuccess();
            assertThat(process.waitFor(Duration.ofMillis(500)))
                    .as("the node exited at SIGHUP")
                    .isFalse();
            process.destroy();

            assertThat(process.waitFor(TIMEOUT)).as("the node exited").isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }
}
