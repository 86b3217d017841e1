package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A default ioredis cluster client that only sends SETs, five per key at once, through graceful restarts. */
@Tag("external")
class WriteOrderIT {
    private LocalCluster cluster;
    private Process writer;

    private record Outcome(int keyCount, int failedCount, int reorderedCount) {
        boolean isCorrect() {
            return keyCount > 0 && failedCount == 0 && reorderedCount == 0;
        }
    }

    @BeforeEach
    void startWriter(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
        NodeAddress address = cluster.getNode(0).getAddress();
        writer = new ProcessBuilder("node", "ioredis-restart.js", address.host(), Integer.toString(address.port()))
                .directory(ProgramResult.EXTERNAL_TEST_DIRECTORY.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(readOutcome()).matches(Outcome::isCorrect);
    }

    @AfterEach
    void stopWriter() {
        writer.destroyForcibly();
        cluster.close();
    }

    @Test
    void rollingRestartReordersNoWrite() throws Exception {
        sendLine("busy");
        for (NodeProcess node : cluster.getNodes()) {
            restartNode(node);
        }
        sendLine("stop");

        assertThat(readOutcome()).matches(Outcome::isCorrect);
    }

    @Test
    void clientThatWasIdleDuringARestartRegainsOneNodePerSlot() throws Exception {
        restartNode(cluster.getNode(1));

        Polling.waitUntilPasses(Duration.ofMinutes(1), () -> {
            sendLine("idle");
            return Optional.of(readOutcome())
                    .filter(outcome -> !outcome.isCorrect())
                    .map(Outcome::toString);
        });
    }

    private void restartNode(NodeProcess node) throws Exception {
        assertThat(node.terminate()).isZero();
        node.start();
        cluster.waitUntilSettled(TIMEOUT);
    }

    private void sendLine(String line) throws IOException {
        writer.outputWriter(UTF_8).append(line).append('\n').flush();
    }

    private Outcome readOutcome() throws IOException {
        String[] counts = writer.inputReader(UTF_8).readLine().split(" ", -1);
        return new Outcome(Integer.parseInt(counts[0]), Integer.parseInt(counts[1]), Integer.parseInt(counts[2]));
    }
}
