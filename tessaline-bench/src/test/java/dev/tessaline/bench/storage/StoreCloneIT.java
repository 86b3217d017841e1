package dev.tessaline.bench.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store clones between node processes, under checked load. */
@Tag("slow")
class StoreCloneIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Pacing PACING = new Pacing.OpenLoop(500);

    /** The version, the size and the name of the file at the source. */
    private static final Pattern STAGED_NAME_PATTERN = Pattern.compile("\\w+-(\\w+)-(\\d+\\.(?:sst|blob))");

    /** Small values with deletes, and about 400 MB of cold values, most of which are in blob files. */
    private static final Workload WORKLOAD =
            new Workload(30_000, 0.5, 0.1, 0.99, 512, 0.3, 1, 0, 1, 24_000, 16_384, 0, 0, 0);

    @TempDir
    Path directory;

    @Test
    void aCloneResumesAfterEitherEndIsKilledAndFetchesDamagedFilesAgain() throws Exception {
        var settings = new ClusterSettings(
                directory, "128m", List.of(), List.of("--stream-rate=20m"), "-XX:TieredStopAtLevel=1");
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                RespDriver driver = connectToWitnesses(cluster);
                var generator = new LoadGenerator(driver, WORKLOAD, LoadSettings.createDefault(1))) {
            generator.preloadKeys();
            NodeProcess receiver = cluster.getNode(2);
            receiver.kill();
            receiver.deleteData();
            long tableBytes = sumFileBytes(listFiles(cluster.getNode(0), "tables"));
            generator.startLoad(PACING);

            receiver.start();
            waitForStagedBytes(receiver, tableBytes / 2);
            receiver.kill();
            Set<String> damagedNames = damageLargestFiles(listFiles(receiver, "clone"));
            Map<String, Long> stagedTimes = readStagedTimes(receiver);
            receiver.start();
            waitForStagedBytes(receiver, tableBytes * 3 / 4);
            assertThat(generator.endPhase("the receiver is killed").failureCount())
                    .isZero();

            NodeProcess source =
                    fetchCount(cluster.getNode(0), "sent_file_bytes") > 0 ? cluster.getNode(0) : cluster.getNode(1);
            source.kill();
            readStagedTimes(receiver).forEach(stagedTimes::putIfAbsent);
            stagedTimes.keySet().removeAll(damagedNames);
            source.start();
            cluster.waitUntilSettled(TIMEOUT);
            generator.stopLoad("the source is killed");

            assertThat(fetchCount(receiver, "clones")).isEqualTo(1);
            List<Path> reusedFiles = listFiles(receiver, "tables").stream()
                    .filter(file -> stagedTimes.containsKey(file.getFileName().toString()))
                    .toList();
            // The log arrives uncompressed, so it can exceed the half of the tables that the first process received.
            long logBytes = Files.size(source.getDataDirectory().resolve("records/ring.log"));
            assertThat(fetchCount(receiver, "received_file_bytes"))
                    .as("the bytes of the second process, including the source's log")
                    .isLessThan(sumFileBytes(listFiles(receiver, "tables")) - tableBytes / 2.0 + logBytes);
            assertThat(sumFileBytes(reusedFiles)).isGreaterThan(tableBytes / 2);
            assertThat(reusedFiles)
                    .as("a file that was complete at either kill is not written again")
                    .allSatisfy(file -> assertThat(file.toFile().lastModified())
                            .isEqualTo(stagedTimes.get(file.getFileName().toString())));
            assertThat(receiver.getLogFile()).content().contains("is invalid, and is fetched again");
            Polling.waitUntil(
                    "the staged files are deleted",
                    TIMEOUT,
                    () -> Files.notExists(receiver.getDataDirectory().resolve("records/clone")));
            assertThat(source.getDataDirectory().resolve("records/snapshot")).doesNotExist();

            // The cloned copy is now part of every quorum.
            source.kill();
            generator.readBackKeys();
            assertThat(generator.finishReport().violations()).isEmpty();
        }
    }

    @Test
    void aNodeThatWasDownForLongerThanTheLogsReachClonesAWitness() throws Exception {
        // 450 MB of small values, which a comparison would have to decode. The log of a node has at most 170 MB.
        Workload workload = Workload.createUniform(150_000, 0.5, 3000, 0);
        var settings = new ClusterSettings(directory, "64m", List.of(), List.of(), "-XX:TieredStopAtLevel=1");
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                RespDriver driver = connectToWitnesses(cluster);
                var generator = new LoadGenerator(driver, workload, LoadSettings.createDefault(1))) {
            NodeProcess receiver = cluster.getNode(2);
            generator.runPhase("three copies", PACING, Duration.ofSeconds(3));
            receiver.kill();
            generator.preloadKeys();
            generator.startLoad(PACING);

            receiver.start();
            cluster.waitUntilSettled(TIMEOUT);

            assertThat(generator.stopLoad("catch-up").failureCount()).isZero();
            assertThat(fetchCount(receiver, "replaced_copies")).isEqualTo(1);
            assertThat(fetchCount(receiver, "clones")).isEqualTo(1);
            cluster.getNode(0).kill();
            generator.readBackKeys();
            assertThat(generator.finishReport().violations()).isEmpty();
        }
    }

    @Test
    void aReceiverAndItsWitnessesStayWithinTheirMemory() throws Exception {
        // 850 MB of values fill the log and the caches.
        var workload = new Workload(200_000, 0.5, 0, 0.99, 512, 0.3, 1, 0, 1, 45_000, 16_384, 0, 0, 0);
        var settings = new ClusterSettings(directory, "1g", List.of(), List.of("--max-warm-up-ms=0"), "");
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                RespDriver driver = connectToWitnesses(cluster);
                var generator = new LoadGenerator(driver, workload, LoadSettings.createDefault(1))) {
            generator.preloadKeys();
            NodeProcess receiver = cluster.getNode(2);
            receiver.kill();
            receiver.deleteData();

            receiver.start();
            cluster.waitUntilSettled(TIMEOUT);

            assertThat(fetchCount(receiver, "clones")).isEqualTo(1);
            for (NodeProcess node : cluster.getNodes()) {
                assertThat(node.readPeakResidentBytes()).as("%s", node).isLessThan(1L << 30);
            }
        }
    }

    private static RespDriver connectToWitnesses(LocalCluster cluster) throws IOException {
        return RespDriver.connect(
                cluster.getAddresses().subList(0, 2), RespSettings.DEFAULT.withRouting(RespSettings.Routing.PLAIN));
    }

    private static double fetchCount(NodeProcess node, String name) throws InterruptedException {
        return NodeHttp.fetchMetric(node.getAddress(), "streaming_%s_total".formatted(name));
    }

    private static void waitForStagedBytes(NodeProcess receiver, long minBytes) throws Exception {
        Polling.waitUntil(
                "%s has staged %d bytes".formatted(receiver, minBytes),
                TIMEOUT,
                () -> sumFileBytes(listFiles(receiver, "clone")) >= minBytes);
    }

    /** Returns the modification times of the complete staged tables and blob files, by their names at the source. */
    private static Map<String, Long> readStagedTimes(NodeProcess receiver) throws IOException {
        Map<String, Long> timesByName = new HashMap<>();
        for (Path file : listFiles(receiver, "clone")) {
            Matcher name = STAGED_NAME_PATTERN.matcher(file.getFileName().toString());
            if (name.matches() && file.toFile().length() == Long.parseLong(name.group(1), 16)) {
                timesByName.put(name.group(2), file.toFile().lastModified());
            }
        }
        return timesByName;
    }

    /** Truncates one file, and changes a byte of another. Returns their names at the source. */
    private static Set<String> damageLargestFiles(List<Path> files) throws IOException {
        List<Path> largestFiles = files.stream()
                .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                .toList();
        try (FileChannel first = FileChannel.open(largestFiles.get(0), StandardOpenOption.WRITE);
                FileChannel second =
                        FileChannel.open(largestFiles.get(1), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            first.truncate(first.size() - 1);
            ByteBuffer middle = ByteBuffer.allocate(1);
            second.read(middle, second.size() / 2);
            second.write(middle.put(0, (byte) ~middle.get(0)).rewind(), second.size() / 2);
        }
        return largestFiles.stream()
                .limit(2)
                .map(file -> STAGED_NAME_PATTERN
                        .matcher(file.getFileName().toString())
                        .replaceAll("$2"))
                .collect(Collectors.toSet());
    }

    private static long sumFileBytes(List<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }

    private static List<Path> listFiles(NodeProcess node, String name) throws IOException {
        Path parent = node.getDataDirectory().resolve("records").resolve(name);
        if (Files.notExists(parent)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(parent)) {
            return files.toList();
        }
    }
}
