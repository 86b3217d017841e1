package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;

/** A cluster with every credential and both kinds of TLS, set in a config file. */
@Tag("slow")
class SecurityIT {
    @TempDir
    Path directory;

    @Test
    void eachCredentialGrantsOnlyItsOwnAccess() throws Exception {
        X509Bundle authority = createAuthority();
        Path authorityFile = writeFile("authority.pem", authority.getCertificatePEM());
        ClusterSettings settings = ClusterSettings.createSmall(directory)
                .withStartArguments("--config=" + writeConfigFile(authority, authorityFile));
        try (LocalCluster cluster = startBlankNodes(settings)) {
            NodeProcess node = cluster.getNode(0);
            String host = formatHostFlag(node);
            String tls = "--tls-ca-file=" + authorityFile;

            runTessaline("init", "--expect=3", host, tls, "--password=client").assertFailure(1, "NOPERM");
            runTessaline("init", "--expect=3", host, tls, "--admin-password=admin")
                    .assertSuccess();
            String to = "--to=" + directory.resolve("backups");
            runTessaline("backup", "create", to, host, tls, "--password=client").assertFailure(1, "NOPERM");
            runTessaline("backup", "create", to, host, tls, "--admin-password=admin")
                    .assertSuccess();
            runTessaline("set", "key", "value", host, tls).assertFailure(1, "NOAUTH");
            runTessaline("set", "key", "value", host, tls, "--password=client").assertSuccess();
            assertThat(runTessaline(
                                    "get",
                                    "key",
                                    formatHostFlag(cluster.getNode(1)),
                                    tls,
                                    "--read-only-password=reader")
                            .assertSuccess())
                    .isEqualTo("value");
            runTessaline("set", "key", "other", host, tls, "--password=reader").assertFailure(1, "NOPERM");
            runTessaline("status", host, tls, "--password=reader").assertFailure(1, "NOPERM");
            assertThat(runTessaline(
                                    "bench",
                                    host,
                                    tls,
                                    "--password=client",
                                    "--keys=100",
                                    "--warm-up=0",
                                    "--duration=1",
                                    "--concurrency=4")
                            .assertSuccess())
                    .contains(" 0 violations");

            runTessaline("top", host, tls, "--password=client").assertFailure(1, "NOPERM");
            assertThat(runTessaline("top", "--seconds=1", host, tls, "--admin-password=admin")
                            .assertSuccess())
                    .contains("3 of 3 nodes");
            runTessaline("get", "key", host, "--password=client").assertFailure(1, "needs --tls");
            Path otherAuthorityFile = writeFile("other.pem", createAuthority().getCertificatePEM());
            runTessaline("get", "key", host, "--tls-ca-file", otherAuthorityFile)
                    .assertFailure(1, "TLS handshake");
            runTessaline("get", "key", "--host=localhost:" + node.getAddress().port(), tls)
                    .assertFailure(1, "TLS handshake");
        }
    }

    @Test
    void aProxyNeedsTheProxySecretAndTheAuthorityOfTheNodes() throws Exception {
        X509Bundle authority = createAuthority();
        Path authorityFile = writeFile("authority.pem", authority.getCertificatePEM());
        ClusterSettings settings = ClusterSettings.createSmall(directory)
                .withStartArguments(
                        "--config=" + writeConfigFile(authority, authorityFile),
                        "--proxy-secret-file=" + writeFile("proxy", "old\nproxy"));
        try (LocalCluster cluster = startBlankNodes(settings)) {
            NodeProcess node = cluster.getNode(0);
            String tls = "--tls-ca-file=" + authorityFile;
            runTessaline("init", "--expect=3", formatHostFlag(node), tls, "--admin-password=admin")
                    .assertSuccess();
            NodeProcess wrongSecret = startProxy(cluster, "secret", authorityFile);
            NodeProcess wrongAuthority = startProxy(
                    cluster, "proxy", writeFile("other.pem", createAuthority().getCertificatePEM()));
            NodeProcess proxy = startProxy(cluster, "proxy", authorityFile);
            proxy.waitUntilReady(TIMEOUT);

            runTessaline("set", "key", "value", formatHostFlag(proxy)).assertFailure(1, "NOAUTH");
            runTessaline("set", "key", "value", formatHostFlag(proxy), "--password=local")
                    .assertSuccess();
            assertThat(runTessaline("get", "key", formatHostFlag(node), tls, "--password=client")
                            .assertSuccess())
                    .isEqualTo("value");
            checkLargeValues(proxy);
            for (NodeProcess refused : List.of(wrongSecret, wrongAuthority)) {
                runTessaline("get", "key", formatHostFlag(refused), "--password=local")
                        .assertFailure(1, "NOTREADY");
            }
        }
    }

    /** Their frames pass TLS in slices, in both directions, and the small frames that follow must wait for the last slice. */
    private static void checkLargeValues(NodeProcess proxy) {
        try (Jedis jedis = JedisConnections.openConnection(proxy, TIMEOUT)) {
            jedis.auth("local");
            for (int sizeBytes : List.of(2 << 20, 8 << 20)) {
                byte[] key = {(byte) (sizeBytes >> 20)};
                byte[] value = new byte[sizeBytes];
                new Random(sizeBytes).nextBytes(value);
                Pipeline pipeline = jedis.pipelined();
                pipeline.set(key, value);
                pipeline.set("small", "value");

                assertThat(pipeline.syncAndReturnAll()).containsExactly("OK", "OK");
                assertThat(Arrays.mismatch(jedis.get(key), value)).isEqualTo(-1);
            }
        }
    }

    private NodeProcess startProxy(LocalCluster cluster, String secrets, Path authorityFile) throws Exception {
        NodeProcess proxy = cluster.addProxy("r1");
        proxy.setOption(
                "--proxy-secret-file", writeFile(proxy + ".secret", secrets).toString());
        proxy.setOption("--peer-tls-ca-file", authorityFile.toString());
        proxy.setOption("--password", "local");
        proxy.start();
        return proxy;
    }

    /** The procedures of docs/security.md. Each node loads its files at another time, as their polls are not aligned. */
    @Test
    void everyCredentialRotatesUnderLoad() throws Exception {
        X509Bundle oldAuthority = createAuthority();
        X509Bundle newAuthority = createAuthority();
        Path authorityFile = writeFile("authority.pem", oldAuthority.getCertificatePEM());
        ClusterSettings settings = ClusterSettings.createSmall(directory)
                .withStartArguments("--config=" + writeConfigFile(oldAuthority, authorityFile));
        try (LocalCluster cluster = startBlankNodes(settings)) {
            NodeProcess node = cluster.getNode(0);
            String host = formatHostFlag(node);
            String tls = "--tls-ca-file=" + authorityFile;
            runTessaline("init", "--expect=3", host, tls, "--admin-password=admin")
                    .assertSuccess();
            var password = new AtomicReference<>("client");
            var context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(oldAuthority.getCertificate(), newAuthority.getCertificate())
                    .build();
            try (StockClient client = JedisClient.createReconnecting(
                    node.getAddress(), context.context().getSocketFactory(), password::get)) {
                ClientSession session = new ClientSession("rotation", StockClient.Mode.PLAIN, client);
                X509Bundle newIdentity = createIdentity(newAuthority);
                assertThat(ClientSession.collectErrorsDuring(List.of(session), () -> {
                            writeSecrets(cluster, "%s\nnew %<s");
                            password.set("new client");
                            writeSecrets(cluster, "new %s\n%<s");
                            writeSecrets(cluster, "new %s");
                            reloadFiles(
                                    cluster,
                                    "the peer certificates",
                                    () -> writeFile(
                                            "authority.pem",
                                            oldAuthority.getCertificatePEM() + newAuthority.getCertificatePEM()));
                            reloadFiles(cluster, "the peer certificates", () -> writeIdentity(newIdentity));
                            reloadFiles(
                                    cluster,
                                    "the peer certificates",
                                    () -> writeFile("authority.pem", newAuthority.getCertificatePEM()));
                            // The restarted node knows only the new credentials, and is then part of every majority.
                            cluster.getNode(1).terminate();
                            cluster.getNode(1).start();
                            cluster.getNode(1).waitUntilReady(TIMEOUT);
                            cluster.getNode(2).terminate();
                        }))
                        .isEmpty();
                session.checkAcknowledgedKeys();
            }
            runTessaline("set", "key", "value", host, tls, "--password=client").assertFailure(1, "WRONGPASS");
            runTessaline("locate", "key", host, tls, "--admin-password=admin").assertFailure(1, "WRONGPASS");
            runTessaline("locate", "key", host, tls, "--admin-password=new admin")
                    .assertSuccess();
            assertThat(node.getLogFile()).content().doesNotContain("rejected peer", "cannot reload");
        }
    }

    @Test
    void aRebuildKeepsTheCertificatesInUseIfTheirFilesAreInvalid() throws Exception {
        X509Bundle authority = createAuthority();
        Path authorityFile = writeFile("authority.pem", authority.getCertificatePEM());
        ClusterSettings settings = ClusterSettings.createSmall(directory)
                .withStartArguments("--config=" + writeConfigFile(authority, authorityFile));
        try (LocalCluster cluster = startBlankNodes(settings)) {
            NodeProcess node = cluster.getNode(0);
            runTessaline(
                            "init",
                            "--expect=3",
                            formatHostFlag(node),
                            "--tls-ca-file=" + authorityFile,
                            "--admin-password=admin")
                    .assertSuccess();
            String tls = "--tls-ca-file=" + authorityFile;
            runTessaline("set", "key", "value", formatHostFlag(node), tls, "--password=client")
                    .assertSuccess();
            // The loss of an empty log needs no rebuild.
            Path log = node.getDataDirectory().resolve("records/ring.log");
            Polling.waitUntil("the log has a frame", TIMEOUT, () -> Files.size(log) > 0);
            writeFile("node.key", "invalid");

            Files.delete(log);

            Polling.waitUntil("the node quarantines its records", TIMEOUT, () -> {
                node.checkNotCrashed();
                return Files.exists(node.getDataDirectory().resolve("damaged"));
            });
            node.waitUntilReady(TIMEOUT);
        }
    }

    private static LocalCluster startBlankNodes(ClusterSettings settings) throws Exception {
        LocalCluster cluster = new LocalCluster(settings, new LoopbackHosts(0));
        for (String rack : LocalCluster.RACKS) {
            cluster.addNode(rack);
        }
        cluster.startStoppedNodes();
        cluster.getNode(0).waitUntilListening(TIMEOUT);
        return cluster;
    }

    private void writeSecrets(LocalCluster cluster, String format) throws IOException, InterruptedException {
        reloadFiles(cluster, "the secrets", () -> writeSecrets(format));
    }

    /** Writes each secret's file, whose name is the argument of {@code format}. */
    private void writeSecrets(String format) throws IOException {
        for (String name : List.of("reader", "client", "admin", "secret")) {
            writeFile(name, format.formatted(name));
        }
    }

    private static void reloadFiles(LocalCluster cluster, String description, ClientSession.ClusterChange change)
            throws IOException, InterruptedException {
        Map<NodeProcess, Integer> logLengths = new HashMap<>();
        for (NodeProcess node : cluster.getNodes()) {
            logLengths.put(node, Files.readString(node.getLogFile()).length());
        }
        change.apply();
        for (NodeProcess node : cluster.getNodes()) {
            Polling.waitUntil(
                    node + " reloads " + description,
                    TIMEOUT,
                    () -> Files.readString(node.getLogFile()).indexOf("reloaded " + description, logLengths.get(node))
                            >= 0);
        }
    }

    /** Netty reads this algorithm only with Bouncy Castle, which tests have on their class path and nodes do not. */
    private static X509Bundle createIdentity(X509Bundle authority) throws Exception {
        return new CertificateBuilder()
                .algorithm(CertificateBuilder.Algorithm.ed25519)
                .subject("CN=node")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
    }

    private void writeIdentity(X509Bundle identity) throws IOException {
        writeFile("node.pem", identity.getCertificatePEM());
        writeFile("node.key", identity.getPrivateKeyPEM());
    }

    private Path writeConfigFile(X509Bundle authority, Path authorityFile) throws Exception {
        writeIdentity(createIdentity(authority));
        writeSecrets("%s\n");
        return writeFile("tessaline.conf", """
                read-only-password-file = %s/reader
                password-file = %<s/client
                admin-password-file = %<s/admin
                cluster-secret-file = %<s/secret
                tls-cert-file = %<s/node.pem
                peer-tls-cert-file = %<s/node.pem
                tls-key-file = %<s/node.key
                peer-tls-key-file = %<s/node.key
                peer-tls-ca-file = %2$s
                """.formatted(directory, authorityFile));
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }
}
