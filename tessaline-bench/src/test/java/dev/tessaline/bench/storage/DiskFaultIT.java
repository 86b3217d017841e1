package dev.tessaline.bench.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the disk of one of three node processes, and then makes every quorum depend on that node. */
@Tag("slow")
class DiskFaultIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Pacing PACING = new Pacing.OpenLoop(500);

    /** More than the log of a 64m node holds, so that some records are in table files. */
    private static final int KEY_COUNT = 230_000;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private NodeProcess victim;
    private RespDriver driver;
    private LoadGenerator generator;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.start(
                new ClusterSettings(directory, "64m", List.of(), List.of(), "-XX:TieredStopAtLevel=1"), 3);
        victim = cluster.getNode(2);
        driver = RespDriver.connect(
                List.of(cluster.getNode(0).getAddress()), RespSettings.DEFAULT.withRouting(RespSettings.Routing.PLAIN));
        generator = new LoadGenerator(driver, Workload.createFleet(KEY_COUNT), LoadSettings.createDefault(1));
        generator.preloadKeys();
    }

    @AfterEach
    void stopCluster() {
        generator.close();
        driver.close();
        cluster.close();
    }

    @Test
    void runningNodeRebuildsCorruptTables() throws Exception {
        Path report = victim.getDataDirectory().resolve("damaged/DAMAGE");
        Polling.waitUntil("the node quarantines its records", TIMEOUT, () -> {
            try (Stream<Path> files = Files.list(victim.getDataDirectory().resolve("records/tables"))) {
                files.filter(file -> file.toString().endsWith(".sst")).forEach(DiskFaultIT::overwriteMiddle);
            }
            generator.preloadKeys();
            return Files.exists(report);
        });

        assertThat(report).content().contains(".sst");
        assertThat(victim.getLogFile()).content().containsPattern("corrupt data in .*\\.sst");
        checkThatVictimServesEveryKey();
    }

    @Test
    void restartedNodeRebuildsCorruptLog() throws Exception {
        victim.kill();
        Path log = victim.getDataDirectory().resolve("records/ring.log");
        try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
            for (long offset = 1000; offset < channel.size(); offset += channel.size() / 4) {
                channel.write(ByteBuffer.allocate(200), offset);
            }
        }
        victim.start();

        checkThatVictimServesEveryKey();
        assertThat(victim.getLogFile()).content().contains("corrupt data in " + log.toRealPath());
    }

    @Test
    void nodeThatCannotWriteAcknowledgesNothingAndRecovers() throws Exception {
        setFileSizeLimit("0");
        assertThat(generator
                        .runPhase("one disk fails", PACING, Duration.ofSeconds(2))
                        .failureCount())
                .isZero();
        assertThat(cluster.startCommand(cluster.getNode(0), "status").awaitSuccess(TIMEOUT))
                .contains("the disk of n3 refuses writes");
        cluster.getNode(1).pause();
        PhaseResult phase = generator.runPhase("no quorum", new Pacing.OpenLoop(50), Duration.ofSeconds(2));
        assertThat(phase.writes().p50Millis()).isEqualTo(LatencySummary.FAILED);
        cluster.getNode(1).resume();
        setFileSizeLimit("unlimited");

        checkThatVictimServesEveryKey();
    }

    private void setFileSizeLimit(String limit) throws Exception {
        Commands.run("prlimit", "--pid=" + victim.getPid(), "--fsize=" + limit + ":");
    }

    private void checkThatVictimServesEveryKey() throws Exception {
        cluster.waitUntilSettled(TIMEOUT);
        cluster.getNode(1).kill();
        generator.readBackKeys();
        assertThat(generator
                        .runPhase("recovered", PACING, Duration.ofSeconds(1))
                        .failureCount())
                .isZero();
        assertThat(generator.finishReport().violations()).isEmpty();
    }

    private static void overwriteMiddle(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(100), channel.size() / 2);
        } catch (NoSuchFileException e) {
            System.out.println("A compaction has deleted " + e.getFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
