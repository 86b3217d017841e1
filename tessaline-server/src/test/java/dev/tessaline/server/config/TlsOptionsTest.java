package dev.tessaline.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TlsOptionsTest {
    private final X509Bundle authority;
    private X509Bundle identity;
    private final X509Bundle unrelated;

    @TempDir
    Path directory;

    TlsOptionsTest() throws Exception {
        CertificateBuilder authorityBuilder = new CertificateBuilder().setIsCertificateAuthority(true);
        authority = authorityBuilder.subject("CN=authority").buildSelfSigned();
        unrelated = authorityBuilder.subject("CN=unrelated").buildSelfSigned();
        identity = new CertificateBuilder().subject("CN=node").buildIssuedBy(authority);
    }

    @ParameterizedTest
    @EnumSource(names = {"ed25519", "ed448", "ecp256", "rsa2048"})
    void acceptsMatchingFiles(CertificateBuilder.Algorithm algorithm) throws Exception {
        identity =
                new CertificateBuilder().algorithm(algorithm).subject("CN=node").buildIssuedBy(authority);
        TlsOptions options = createOptions(identity, authority);

        assertThat(options.createClientPortContext()).isNotNull();
        assertThat(options.createPeerContexts()).isNotNull();
    }

    @Test
    void acceptsByteOrderMarkCrlfAndOtherBlocks() throws IOException {
        TlsOptions options = createOptions(identity, authority);
        String text = "\uFEFF"
                + (identity.getPrivateKeyPEM() + "\n" + identity.getCertificatePEM()).replaceAll("\\R", "\r\n");
        Files.writeString(directory.resolve("node.key"), text);
        Files.writeString(directory.resolve("node.pem"), text);

        assertThat(options.createPeerContexts()).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({
        "ENCRYPTED PRIVATE KEY, is encrypted",
        "EC PRIVATE KEY, convert it with `openssl pkey",
        "PUBLIC KEY, has no PEM key"
    })
    void namesUnsupportedKeyFormat(String label, String expectedMessage) throws IOException {
        TlsOptions options = createOptions(identity, authority);
        Files.writeString(
                directory.resolve("node.key"), identity.getPrivateKeyPEM().replace("PRIVATE KEY", label));

        assertThatThrownBy(options::createClientPortContext).hasMessageContainingAll("--tls-key-file", expectedMessage);
    }

    @Test
    void namesCertificateThatIsNotPem() throws Exception {
        TlsOptions options = createOptions(identity, authority);
        Files.write(directory.resolve("node.pem"), identity.getCertificate().getEncoded());

        assertThatThrownBy(options::createClientPortContext)
                .hasMessageContainingAll("--tls-cert-file", "has no PEM certificate");
    }

    @Test
    void rejectsKeyOfAnotherCertificate() throws IOException {
        TlsOptions options = createOptions(unrelated, authority);

        assertThatThrownBy(options::createClientPortContext)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("must be the key of --tls-cert-file");
        assertThatThrownBy(options::createPeerContexts).hasMessageContaining("must be the key of --peer-tls-cert-file");
    }

    @Test
    void rejectsPeerCertificateOfAnotherAuthority() throws IOException {
        assertThatThrownBy(createOptions(identity, unrelated)::createPeerContexts)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("signed by --peer-tls-ca-file");
    }

    @ParameterizedTest
    @CsvSource({"P365D, P13D, true", "P365D, P15D, false", "PT23H, PT1H, true", "PT12H, PT12H, false"})
    void expiryProblemFollowsReloadedCertificates(Duration age, Duration remaining, boolean problemExpected)
            throws Exception {
        TlsOptions options = writeCertificate(Duration.ofDays(1), Duration.ofDays(365));
        options.createClientPortContext();
        options.createPeerContexts();
        CertificateExpiry expiry = options.getExpiry();
        assertThat(expiry.findProblem("n1")).isEmpty();

        writeCertificate(age, remaining);
        options.createPeerContexts();
        assertThat(expiry.findProblem("n1").stream())
                .hasSize(problemExpected ? 1 : 0)
                .allMatch(problem -> problem.cause().contains("--peer-tls-cert-file of n1"));
        assertThat((long) expiry.getEarliestExpirySeconds())
                .isEqualTo(identity.getCertificate().getNotAfter().toInstant().getEpochSecond());

        writeCertificate(Duration.ofDays(1), Duration.ofDays(365));
        options.createPeerContexts();
        assertThat(expiry.findProblem("n1")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"P2D, -P1D", "-P1D, P2D"})
    void rejectsAReplacementThatIsNotValidNow(Duration age, Duration remaining) throws Exception {
        TlsOptions options = writeCertificate(Duration.ofDays(1), Duration.ofDays(365));
        options.createClientPortContext();
        options.createPeerContexts();

        writeCertificate(age, remaining);

        assertThatThrownBy(options::createClientPortContext)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("CN=node in --tls-cert-file is valid only from");
        assertThatThrownBy(options::createPeerContexts).hasMessageContaining("--peer-tls-cert-file is valid only from");
        assertThat(options.getExpiry().findProblem("n1")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "0, lacks the intermediate",
        "3, lacks the intermediate",
        "20, incomplete PEM block",
        "200, incomplete PEM block"
    })
    void rejectsAChainThatIsCutAfterItsLeaf(int remainingLength, String expectedMessage) throws Exception {
        X509Bundle intermediate = createIntermediate(Duration.ofDays(365));
        TlsOptions options = writeChain(intermediate.getCertificatePEM());
        options.createClientPortContext();

        writeChain(intermediate.getCertificatePEM().substring(0, remainingLength));

        assertThatThrownBy(options::createClientPortContext).hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsATruncatedSecondAuthority() throws IOException {
        TlsOptions options = createOptions(identity, authority);
        Files.writeString(
                directory.resolve("ca.pem"),
                authority.getCertificatePEM() + unrelated.getCertificatePEM().substring(0, 200));

        assertThatThrownBy(options::createPeerContexts).hasMessageContaining("incomplete PEM block");
    }

    @Test
    void rejectsAChainWithAWrongSignature() throws Exception {
        X509Bundle namesake = createIntermediate(Duration.ofDays(365));
        createIntermediate(Duration.ofDays(365));

        assertThatThrownBy(writeChain(namesake.getCertificatePEM())::createClientPortContext)
                .hasMessageContaining("lacks a valid signature");
    }

    @Test
    void rejectsACertificateForClientsOnly() throws Exception {
        identity = new CertificateBuilder()
                .subject("CN=node")
                .addExtendedKeyUsageClientAuth()
                .buildIssuedBy(authority);

        assertThatThrownBy(createOptions(identity, authority)::createClientPortContext)
                .hasMessageContaining("serverAuth");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsTheExpiryOfAnIntermediateCertificate(boolean peerPort) throws Exception {
        X509Bundle intermediate = createIntermediate(Duration.ofHours(1));
        TlsOptions options = writeChain(intermediate.getCertificatePEM());

        assertThat(peerPort ? options.createPeerContexts() : options.createClientPortContext())
                .isNotNull();

        assertThat(options.getExpiry().findProblem("n1").orElseThrow().cause()).contains("CN=intermediate");
        assertThat((long) options.getExpiry().getEarliestExpirySeconds())
                .isEqualTo(
                        intermediate.getCertificate().getNotAfter().toInstant().getEpochSecond());
    }

    /** The clock may be wrong, so the supervisor must start the node again. */
    @ParameterizedTest
    @CsvSource({"P2D, -P1D", "-P1D, P2D"})
    void onlyAWrongDateAtTheStartIsTransient(Duration age, Duration remaining) throws Exception {
        assertThatThrownBy(createOptions(identity, unrelated)::createPeerContexts)
                .isInstanceOfSatisfying(
                        ConfigurationException.class,
                        failure -> assertThat(failure.isTransient()).isFalse());
        assertThatThrownBy(writeCertificate(age, remaining)::createPeerContexts)
                .isInstanceOfSatisfying(
                        ConfigurationException.class,
                        failure -> assertThat(failure.isTransient()).isTrue());
    }

    /** Also issues {@code identity} anew, for a year. */
    private X509Bundle createIntermediate(Duration remaining) throws Exception {
        X509Bundle intermediate = new CertificateBuilder()
                .subject("CN=intermediate")
                .setIsCertificateAuthority(true)
                .notBefore(Instant.now().minus(Duration.ofDays(365)))
                .notAfter(Instant.now().plus(remaining))
                .buildIssuedBy(authority);
        identity = new CertificateBuilder()
                .subject("CN=node")
                .notAfter(Instant.now().plus(Duration.ofDays(365)))
                .buildIssuedBy(intermediate);
        return intermediate;
    }

    private TlsOptions writeChain(String issuerText) throws IOException {
        TlsOptions options = createOptions(identity, authority);
        Files.writeString(directory.resolve("node.pem"), identity.getCertificatePEM() + issuerText);
        return options;
    }

    private TlsOptions writeCertificate(Duration age, Duration remaining) throws Exception {
        identity = new CertificateBuilder()
                .subject("CN=node")
                .notBefore(Instant.now().minus(age))
                .notAfter(Instant.now().plus(remaining))
                .buildIssuedBy(authority);
        return createOptions(identity, authority);
    }

    private TlsOptions createOptions(X509Bundle keyOwner, X509Bundle trustedAuthority) throws IOException {
        Path certificateFile = Files.writeString(directory.resolve("node.pem"), identity.getCertificatePEM());
        Path keyFile = Files.writeString(directory.resolve("node.key"), keyOwner.getPrivateKeyPEM());
        Path authorityFile = Files.writeString(directory.resolve("ca.pem"), trustedAuthority.getCertificatePEM());
        return CommandLine.populateCommand(
                new TlsOptions(),
                "--tls-cert-file=" + certificateFile,
                "--tls-key-file=" + keyFile,
                "--peer-tls-cert-file=" + certificateFile,
                "--peer-tls-key-file=" + keyFile,
                "--peer-tls-ca-file=" + authorityFile);
    }
}
