package dev.tessaline.server.config;

import dev.tessaline.server.transport.PeerNetworkSettings.Tls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's TLS flags. Certificates are PEM files, and keys are unencrypted PKCS #8 PEM files. */
public final class TlsOptions {
    @Option(
            names = "--tls-cert-file",
            paramLabel = "FILE",
            description = "Certificate chain; the client port then accepts only TLS.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key-file", paramLabel = "FILE", description = "Private key of --tls-cert-file.")
    private @Nullable Path keyFile;

    @Option(
            names = "--peer-tls-cert-file",
            paramLabel = "FILE",
            description = "Certificate chain; connections between nodes then use mutual TLS. Not for a proxy.")
    private @Nullable Path peerCertificateFile;

    @Option(names = "--peer-tls-key-file", paramLabel = "FILE", description = "Private key of --peer-tls-cert-file.")
    private @Nullable Path peerKeyFile;

    @Option(
            names = "--peer-tls-ca-file",
            paramLabel = "FILE",
            description = "Certificate authorities that sign the peers' certificates.")
    private @Nullable Path peerAuthorityFile;

    private final CertificateExpiry expiry = new CertificateExpiry();
    private volatile List<X509Certificate> clientPortChain = List.of();
    private @Nullable Reloadable<@Nullable SslContext> clientPortContext;
    private @Nullable Reloadable<@Nullable Tls> peerContexts;

    public CertificateExpiry getExpiry() {
        return expiry;
    }

    /** Loads the files at the first call. A node that restarts within its process so keeps its context, whatever they hold by then. */
    public Reloadable<@Nullable SslContext> getClientPortContext() {
        if (clientPortContext == null) {
            clientPortContext = new Reloadable<@Nullable SslContext>(
                    "the client certificates", getClientPortFiles(), this::createClientPortContext);
        }
        return clientPortContext;
    }

    /** Like {@link #getClientPortContext}, for the peer port. */
    public Reloadable<@Nullable Tls> getPeerContexts() {
        if (peerContexts == null) {
            peerContexts =
                    new Reloadable<@Nullable Tls>("the peer certificates", getPeerFiles(), this::createPeerContexts);
        }
        return peerContexts;
    }

    /** Like {@link #getPeerContexts}, for a proxy. It verifies the nodes' certificates, and has none for them. */
    Reloadable<@Nullable Tls> createProxyContexts() {
        if (peerCertificateFile != null || peerKeyFile != null) {
            throw new ConfigurationException(
                    "a proxy takes only --peer-tls-ca-file, because a peer certificate and its key identify a member");
        }
        return new Reloadable<@Nullable Tls>("the peer certificates", getPeerFiles(), this::createVerifyingContext);
    }

    private @Nullable Tls createVerifyingContext() {
        if (peerAuthorityFile == null) {
            return null;
        }
        try {
            SslContext context = SslContextBuilder.forClient()
                    .trustManager(PemFiles.readCertificates("--peer-tls-ca-file", peerAuthorityFile))
                    .endpointIdentificationAlgorithm(null)
                    .build();
            return new Tls(null, context, null);
        } catch (SSLException | IllegalArgumentException failure) {
            throw createLoadFailure("--peer-tls-ca-file " + peerAuthorityFile, failure);
        }
    }

    public List<Path> getClientPortFiles() {
        return TextFiles.listConfigured(certificateFile, keyFile);
    }

    public List<Path> getPeerFiles() {
        return TextFiles.listConfigured(peerCertificateFile, peerKeyFile, peerAuthorityFile);
    }

    /** Returns the context of the client port, or null if it serves plain text. */
    public @Nullable SslContext createClientPortContext() {
        if (certificateFile == null && keyFile == null) {
            return null;
        }
        List<X509Certificate> chain = PemFiles.readCertificates("--tls-cert-file", certificateFile);
        expiry.checkReplacement("--tls-cert-file", chain);
        ServerChains.checkChain("--tls-cert-file " + certificateFile, chain, clientPortChain);
        PrivateKey key = PemFiles.readPrivateKey("--tls-key-file", keyFile, chain.getFirst());
        try {
            SslContext context = SslContextBuilder.forServer(key, chain).build();
            TlsSelfTest.verifyHandshake(
                    context,
                    SslContextBuilder.forClient()
                            .trustManager(chain)
                            .endpointIdentificationAlgorithm(null)
                            .build(),
                    "--tls-key-file %s must be the key of --tls-cert-file %s".formatted(keyFile, certificateFile));
            expiry.recordChain("--tls-cert-file", chain);
            clientPortChain = chain;
            return context;
        } catch (SSLException | IllegalArgumentException failure) {
            throw createLoadFailure(
                    "--tls-cert-file %s and --tls-key-file %s".formatted(certificateFile, keyFile), failure);
        }
    }

    /** Returns the contexts of the peer port, or null if peers use plain text. */
    public @Nullable Tls createPeerContexts() {
        if (peerCertificateFile == null && peerKeyFile == null && peerAuthorityFile == null) {
            return null;
        }
        List<X509Certificate> chain = PemFiles.readCertificates("--peer-tls-cert-file", peerCertificateFile);
        PrivateKey key = PemFiles.readPrivateKey("--peer-tls-key-file", peerKeyFile, chain.getFirst());
        List<X509Certificate> authorities = PemFiles.readCertificates("--peer-tls-ca-file", peerAuthorityFile);
        expiry.checkReplacement("--peer-tls-cert-file", chain);
        try {
            Tls contexts = new Tls(
                    SslContextBuilder.forServer(key, chain)
                            .trustManager(authorities)
                            .clientAuth(ClientAuth.REQUIRE)
                            .build(),
                    // Peers are equals, so any certificate of the cluster's authority is valid at any address.
                    SslContextBuilder.forClient()
                            .keyManager(key, chain)
                            .trustManager(authorities)
                            .endpointIdentificationAlgorithm(null)
                            .build(),
                    SslContextBuilder.forServer(key, chain).build());
            TlsSelfTest.verifyHandshake(
                    Objects.requireNonNull(contexts.serverContext()),
                    contexts.clientContext(),
                    "--peer-tls-key-file %s must be the key of --peer-tls-cert-file %s, which must be valid and signed by --peer-tls-ca-file %s"
                            .formatted(peerKeyFile, peerCertificateFile, peerAuthorityFile));
            expiry.recordChain("--peer-tls-cert-file", chain);
            return contexts;
        } catch (ConfigurationException failure) {
            CertificateExpiry.checkValidity("--peer-tls-cert-file", chain);
            throw failure;
        } catch (SSLException | IllegalArgumentException failure) {
            throw createLoadFailure(
                    "--peer-tls-cert-file %s, --peer-tls-key-file %s and --peer-tls-ca-file %s"
                            .formatted(peerCertificateFile, peerKeyFile, peerAuthorityFile),
                    failure);
        }
    }

    private static ConfigurationException createLoadFailure(String settings, Exception cause) {
        return new ConfigurationException("cannot load %s: %s".formatted(settings, cause.getMessage()), cause);
    }
}
