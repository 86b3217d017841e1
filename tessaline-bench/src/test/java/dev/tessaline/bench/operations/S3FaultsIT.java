package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** AWS configurations and S3 faults, against a mock. No process can resolve a host name, so none can reach a real service. */
@Tag("slow")
class S3FaultsIT {
    private static final String LOCATION = "s3://fleet/nightly";
    private static final String KEYS = "aws_access_key_id = user-key\naws_secret_access_key = secret\n";
    private static final String ROLE_ARN = "arn:aws:iam::123456789012:role/backup";

    @TempDir
    static Path directory;

    private static String javaOptions;
    private static LocalCluster cluster;
    private MockAwsServer server;
    private String profile;

    @BeforeAll
    static void startCluster() throws Exception {
        javaOptions = "-XX:TieredStopAtLevel=1 -Djdk.net.hosts.file="
                + Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
        cluster = LocalCluster.start(new ClusterSettings(directory, "256m", List.of(), List.of(), javaOptions), 3);
        BackupData.writeKeys(cluster.getNode(0));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void startServer() throws IOException {
        server = new MockAwsServer();
        profile = KEYS + "endpoint_url = " + server.getEndpoint();
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void nodesUseTheEndpointRegionAndRoleOfAProfile() throws Exception {
        profile = """
                region = eu-north-1
                services = local
                role_arn = %s
                source_profile = user
                [profile user]
                %s
                [services local]
                s3 =
                  endpoint_url = %s
                """.formatted(ROLE_ARN, KEYS, server.getEndpoint());

        createAndVerifyBackup();

        assertThat(server.signers).containsExactly(MockAwsServer.ROLE_KEY_ID + " eu-north-1");
    }

    @Test
    void aWebIdentityIsExchangedForItsRole() throws Exception {
        profile = "endpoint_url = " + server.getEndpoint();
        Path tokenFile = Files.writeString(directory.resolve("token"), "token");

        runBackup(
                        List.of("AWS_ROLE_ARN=" + ROLE_ARN, "AWS_WEB_IDENTITY_TOKEN_FILE=" + tokenFile),
                        "list",
                        "--from",
                        LOCATION)
                .assertSuccess();

        assertThat(server.signers).containsExactly(MockAwsServer.ROLE_KEY_ID + " us-east-1");
    }

    @Test
    void theRoleOfTheMachineIsUsedOnlyIfNoIdentityIsConfigured() throws Exception {
        String[] arguments = {"list", "--from", LOCATION, "--s3-endpoint", server.getEndpoint()};
        profile = "role_arn = %s\nsource_profile = missing".formatted(ROLE_ARN);
        runBackup(List.of(), arguments).assertFailure(2, "found no S3 credentials");
        profile = "";
        runBackup(List.of("AWS_PROFILE=misspelled"), arguments).assertFailure(2, "'misspelled' does not exist");
        runBackup(List.of("AWS_ACCESS_KEY_ID=without-secret"), arguments).assertFailure(2, "found no S3 credentials");
        runBackup(
                        List.of(
                                "AWS_ROLE_ARN=" + ROLE_ARN,
                                "AWS_WEB_IDENTITY_TOKEN_FILE=" + directory.resolve("missing")),
                        arguments)
                .assertFailure(2, "found no S3 credentials");
        assertThat(server.signers).isEmpty();

        runBackup(List.of(), arguments).assertSuccess();
        assertThat(server.signers).containsExactly("machine-key us-east-1");
    }

    @Test
    void aFileThatVanishesDuringABackupIsWrittenAgain() throws Exception {
        var removed = new AtomicBoolean();
        server.interceptor = _ -> {
            server.objects.keySet().removeIf(key -> key.endsWith(".data") && !removed.getAndSet(true));
            return false;
        };

        assertThat(createAndVerifyBackup().errors()).contains("writing those ranges again");
    }

    @Test
    void aBackupOutlastsAnOutageAtItsManifestAndAStalledUpload() throws Exception {
        var stalled = new AtomicBoolean();
        var refusalCount = new AtomicInteger();
        server.interceptor = exchange -> {
            if (exchange.getRequestURI().getPath().endsWith(".manifest") && refusalCount.incrementAndGet() <= 5) {
                MockAwsServer.sendError(exchange, 503, "ServiceUnavailable");
                return true;
            }
            String length = exchange.getRequestHeaders().getFirst("Content-Length");
            return length != null && Long.parseLong(length) > 8 << 20 && !stalled.getAndSet(true);
        };

        assertThat(createAndVerifyBackup().errors()).doesNotContain("warning");
        assertThat(stalled).isTrue();
    }

    @Test
    void aCommandFailsIfTheServiceNeverAnswers() throws Exception {
        server.interceptor = _ -> true;

        runBackup(List.of(), "list", "--from", LOCATION).assertFailure(1, "cannot list");
    }

    @Test
    void everyTransferIsRepeatedAfterItBreaksMidway() throws Exception {
        Set<String> brokenRequests = ConcurrentHashMap.newKeySet();
        server.interceptor = exchange -> {
            String method = exchange.getRequestMethod();
            if (!brokenRequests.add(method + " " + exchange.getRequestURI())) {
                return false;
            }
            if (method.equals("PUT")) {
                exchange.getRequestBody().skipNBytes(1);
            } else {
                exchange.sendResponseHeaders(200, 1000);
                exchange.getResponseBody().write("<ListBucketResult><Contents>".getBytes(US_ASCII));
                exchange.getResponseBody().flush();
            }
            throw new IOException("the server closes the connection");
        };

        assertThat(createAndVerifyBackup().errors()).doesNotContain("warning");

        assertThat(String.join("\n", brokenRequests))
                .containsPattern("PUT .*\\.data")
                .containsPattern("GET .*\\.data")
                .contains("list-type", "lifecycle");
    }

    @Test
    void aServiceThatRejectsCrc32GetsMd5() throws Exception {
        server.interceptor = exchange -> {
            boolean rejected = exchange.getRequestHeaders().containsKey("x-amz-checksum-crc32");
            if (rejected) {
                MockAwsServer.sendError(exchange, 501, "NotImplemented");
            }
            return rejected;
        };

        createAndVerifyBackup();
    }

    @Test
    void aBackupSurvivesTheExpiryOfEarlierFiles() throws Exception {
        server.lifecycleRules =
                "<Rule><ID>monthly</ID><Status>Enabled</Status><Filter><Prefix>night</Prefix></Filter><Expiration><Days>30</Days></Expiration></Rule>";
        createAndVerifyBackup();
        Set<String> earlierKeys = Set.copyOf(server.objects.keySet());

        assertThat(createAndVerifyBackup().errors()).contains("lifecycle rule 'monthly'");
        server.objects.keySet().removeAll(earlierKeys);

        runBackup(List.of(), "verify", "--from", LOCATION).assertSuccess();
    }

    private ProgramResult createAndVerifyBackup() throws Exception {
        ProgramResult result = runBackup(List.of(), "create", "--to", LOCATION, formatHostFlag(cluster.getNode(0)));
        result.assertSuccess();
        assertThat(runBackup(List.of(), "verify", "--from", LOCATION).assertSuccess())
                .contains("3,000 keys");
        return result;
    }

    private ProgramResult runBackup(List<String> variables, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of("env"));
        System.getenv().keySet().stream()
                .filter(name -> name.matches("AWS_.*|(?i).*_proxy"))
                .forEach(name -> command.add("--unset=" + name));
        Collections.addAll(
                command,
                "TESSALINE_JAVA_OPTS=" + javaOptions,
                "AWS_CONFIG_FILE=" + Files.writeString(directory.resolve("config"), "[default]\n" + profile),
                "AWS_SHARED_CREDENTIALS_FILE=/dev/null",
                "AWS_ENDPOINT_URL_STS=" + server.getEndpoint(),
                "AWS_EC2_METADATA_SERVICE_ENDPOINT=" + server.getEndpoint());
        command.addAll(variables);
        Collections.addAll(command, Commands.getLauncher(), "backup");
        Collections.addAll(command, arguments);
        return ProgramResult.runProgram(command.toArray());
    }
}
