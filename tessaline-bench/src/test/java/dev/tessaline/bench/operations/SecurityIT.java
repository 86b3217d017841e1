package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        try (LocalCluster cluster = new LocalCluster(settings, new LoopbackHosts(0))) {
            for (String rack : LocalCluster.RACKS) {
                cluster.addNode(rack);
            }
            cluster.startStoppedNodes();
            NodeProcess node = cluster.getNode(0);
            Polling.waitUntil(
                    "the node listens",
                    TIMEOUT,
                    () -> NodeHttp.fetchBody(node.getAddress(), "/status").isPresent());
            String host = formatHostFlag(node);
            String tls = "--tls-ca-file=" + authorityFile;

            runTessaline("init", "--expect=3", host, tls, "--password=client").assertFailure(1, "NOPERM");
            runTessaline("init", "--expect=3", host, tls, "--admin-password=admin")
                    .assertSuccess();
            runTessaline("set", "key", "value", host, tls).assertFailure(1, "NOAUTH");
            runTessaline("set", "key", "value", host, tls, "--password=client").assertSuccess();
            assertThat(runTessaline("get", "key", formatHostFlag(cluster.getNode(1)), tls, "--password=client")
                            .assertSuccess())
                    .isEqualTo("value");

            runTessaline("get", "key", host, "--password=client").assertFailure(1, "needs --tls");
            Path otherAuthorityFile = writeFile("other.pem", createAuthority().getCertificatePEM());
            runTessaline("get", "key", host, "--tls-ca-file", otherAuthorityFile)
                    .assertFailure(1, "TLS handshake");
            runTessaline("get", "key", "--host=localhost:" + node.getAddress().port(), tls)
                    .assertFailure(1, "TLS handshake");
        }
    }

    private Path writeConfigFile(X509Bundle authority, Path authorityFile) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        return writeFile("tessaline.conf", """
                password = client
                admin-password = admin
                cluster-secret-file = %s
                tls-cert-file = %s
                peer-tls-cert-file = %<s
                tls-key-file = %s
                peer-tls-key-file = %<s
                peer-tls-ca-file = %s
                """.formatted(
                        writeFile("secret", "peer secret\n"),
                        writeFile("node.pem", identity.getCertificatePEM()),
                        writeFile("node.key", identity.getPrivateKeyPEM()),
                        authorityFile));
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
