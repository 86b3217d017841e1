package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A blank node whose standard error and output are one pipe, which its reader leaves full. */
class BlockedLogIT {
    @TempDir
    private Path directory;

    private NodeAddress address;
    private Process process;

    @AfterEach
    void killNode() {
        process.destroyForcibly().onExit().join();
    }

    /** At SIGQUIT the JVM itself writes a thread dump, while all other threads are stopped. */
    @Test
    void servesAndStopsWhileThePipeIsFull() throws Exception {
        startNode("-Dorg.slf4j.simpleLogger.defaultLogLevel=debug");

        Commands.run("bash", "-c", "kill -QUIT " + process.pid());
        Thread.sleep(500);

        assertThat(NodeHttp.fetchBody(address, "/metrics")).isPresent();
        stopNode();
    }

    @Test
    void writesItsLinesOnceThePipeIsReadAndBeforeItExits() throws Exception {
        startNode("");
        InputStream pipe = process.getInputStream();
        assertThat(pipe.readNBytes(pipe.available())).startsWith(0);

        stopNode();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .containsSubsequence("n1: listening", "n1: received a stop signal")
                .endsWith("n1: stopped\n");
    }

    private void startNode(String javaOptions) throws IOException, InterruptedException {
        address = new LoopbackHosts(0).createHost(0).address();
        ProcessBuilder builder = Commands.createBuilder(List.of(
                "bash",
                "-c",
                "dd if=/dev/zero of=/dev/stdout oflag=nonblock 2>/dev/null; exec \"$0\" \"$@\"",
                Commands.getLauncher(),
                "start",
                "--name=n1",
                "--rack=r1",
                "--memory=256m",
                "--data-dir=" + directory.resolve("data"),
                "--port=" + address.port()));
        builder.environment().put("TESSALINE_JAVA_OPTS", javaOptions);
        process = builder.start();
        Polling.waitUntil(
                "the node answers",
                TIMEOUT,
                () -> NodeHttp.fetchBody(address, "/metrics").isPresent());
    }

    /** {@link Process#destroy} would also close the pipe. */
    private void stopNode() throws InterruptedException {
        process.toHandle().destroy();
        assertThat(process.waitFor(TIMEOUT)).as("the node exited").isTrue();
        assertThat(process.exitValue()).isZero();
    }
}
