package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.BackupData.exportKeys;
import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Backups in a SeaweedFS server on the loopback interface. Only the commands get the credentials, not the nodes. */
@Tag("external")
class S3BackupIT {
    private static final Path SEAWEEDFS = Path.of(System.getProperty("user.home"), ".cache/seaweedfs/bin/weed");
    private static final String SECRET = "secret-of-the-test-bucket";
    private static final String LOCATION = "s3://fleet/nightly/";

    @TempDir
    Path directory;

    private Process server;
    private String endpoint;

    @BeforeEach
    void startServer() throws Exception {
        Path config = Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}
                """.formatted(SECRET));
        List<String> command = new ArrayList<>(List.of(
                SEAWEEDFS.toString(),
                "-logtostderr",
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + Files.createDirectory(directory.resolve("s3")),
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-master.electionTimeout=1s",
                "-volume.max=32",
                "-s3",
                "-s3.config=" + config,
                "-s3.port.iceberg=0"));
        var hosts = new LoopbackHosts(0);
        for (String service : List.of("master", "volume", "filer", "s3")) {
            NodeAddress address = hosts.createHost(0).address();
            command.add("-%s.port=%d".formatted(service, address.port()));
            command.add("-%s.port.grpc=%d".formatted(service, address.getPeerPort()));
            endpoint = "http://" + address;
        }
        server = Commands.createBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(directory.resolve("s3.log").toFile())
                .start();
        Polling.waitUntil(
                "the bucket exists",
                TIMEOUT,
                () -> runProgram(
                                        "curl",
                                        "--fail",
                                        "--noproxy",
                                        "*",
                                        "--request",
                                        "PUT",
                                        "--aws-sigv4",
                                        "aws:amz:us-east-1:s3",
                                        "--user",
                                        "test:" + SECRET,
                                        "--header",
                                        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                                        endpoint + "/fleet")
                                .exitCode()
                        == 0);
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        server.destroyForcibly().waitFor();
    }

    @Test
    void everyCommandWorksAndNoneRevealsTheSecret() throws Exception {
        List<String> expectedLines;
        try (LocalCluster source = LocalCluster.start(ClusterSettings.createSmall(directory.resolve("source")), 3);
                Jedis jedis = BackupData.connect(source.getNode(0))) {
            String host = formatHostFlag(source.getNode(0));
            BackupData.writeKeys(source.getNode(0));
            runBackup(SECRET + "-wrong", "create", "--to", LOCATION, host)
                    .assertFailure(1, "cannot list s3://fleet/nightly/");
            runBackup(SECRET, "list", "--from", "s3://test:" + SECRET + "@fleet")
                    .assertFailure(2, "without credentials");
            runBackup(SECRET, "create", "--to", LOCATION, host).assertSuccess();
            jedis.del("largest");
            assertThat(runBackup(SECRET, "create", "--to", LOCATION, host).assertSuccess())
                    .containsPattern(BackupData.UNDER_50_KB_WRITTEN);
            expectedLines = exportKeys(source.getNode(0));
            for (NodeProcess node : source.getNodes()) {
                assertThat(Files.readString(node.getLogFile())).doesNotContain(SECRET);
            }
        }
        assertThat(runBackup(SECRET, "prune", "--from", LOCATION, "--keep=1").assertSuccess())
                .containsPattern("1 backups and [1-9]");
        assertThat(runBackup(SECRET, "list", "--from", LOCATION).assertSuccess())
                .hasLineCount(2);
        runBackup(SECRET, "verify", "--from", LOCATION).assertSuccess();
        try (LocalCluster target = LocalCluster.start(ClusterSettings.createSmall(directory.resolve("target")), 3)) {
            runBackup(SECRET, "restore", "--from", LOCATION, formatHostFlag(target.getNode(0)))
                    .assertSuccess();
            assertThat(exportKeys(target.getNode(0))).hasSize(2999).isEqualTo(expectedLines);
        }
    }

    private ProgramResult runBackup(String secret, String... arguments) throws Exception {
        Stream<String> prefix = Stream.of(
                "env",
                "-u",
                "AWS_SESSION_TOKEN",
                "AWS_EC2_METADATA_DISABLED=true",
                "AWS_ENDPOINT_URL_S3=" + endpoint,
                "AWS_REGION=us-east-1",
                "AWS_CONFIG_FILE=/dev/null",
                "AWS_SHARED_CREDENTIALS_FILE=/dev/null",
                "AWS_ACCESS_KEY_ID=test",
                "AWS_SECRET_ACCESS_KEY=" + secret,
                Commands.getLauncher(),
                "backup");
        ProgramResult result =
                runProgram(Stream.concat(prefix, Stream.of(arguments)).toArray());
        assertThat(result.output() + result.errors()).doesNotContain(SECRET);
        return result;
    }
}
