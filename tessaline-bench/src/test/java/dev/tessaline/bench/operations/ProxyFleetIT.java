package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thousand proxies on three nodes. It needs a limit of 10,000 open files, and the requests of its TLS case about three CPUs. */
@Tag("slow")
class ProxyFleetIT {
    private static final int PROXY_COUNT = 1000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void proxiesThatStartAndReconnectTogetherFailNoRequest(boolean usesTls) throws Exception {
        ClusterSettings settings = ClusterSettings.createSmall(directory);
        SslContext tls = null;
        if (usesTls) {
            X509Bundle identity = new CertificateBuilder()
                    .subject("CN=node")
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned();
            Path certificate = Files.writeString(directory.resolve("node.pem"), identity.getCertificatePEM());
            Path key = Files.writeString(directory.resolve("node.key"), identity.getPrivateKeyPEM());
            settings = settings.withStartArguments(
                    "--peer-tls-cert-file=" + certificate,
                    "--peer-tls-ca-file=" + certificate,
                    "--peer-tls-key-file=" + key);
            tls = SslContextBuilder.forClient()
                    .trustManager(identity.getCertificate())
                    .endpointIdentificationAlgorithm(null)
                    .build();
        }
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                ProxyFleet fleet = new ProxyFleet(PROXY_COUNT, cluster.getAddresses(), tls)) {
            fleet.start();
            fleet.awaitRounds(3);

            cluster.getNode(0).kill();
            fleet.awaitRounds(2);
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(TIMEOUT);
            // Every majority now needs the restarted node.
            cluster.getNode(1).terminate();
            fleet.awaitRounds(5);

            assertThat(fleet.getFailures().stream().distinct()).isEmpty();
            assertThat(runTessaline("status", formatHostFlag(cluster.getNode(2)))
                            .output())
                    .contains("20 of %d proxies".formatted(PROXY_COUNT));
        }
    }
}
