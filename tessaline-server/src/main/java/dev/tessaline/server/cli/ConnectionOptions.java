package dev.tessaline.server.cli;

import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.CredentialOptions;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.config.PemFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The credential and TLS flags of every command that connects to a node. */
final class ConnectionOptions {
    static final String DEFAULT_ADDRESS = NodeOptions.LOOPBACK_HOST + ":" + NodeOptions.DEFAULT_PORT;

    @Mixin
    private final CredentialOptions credentialOptions = new CredentialOptions();

    @Option(names = "--tls", description = "Connect with TLS, and verify the node's certificate and host name.")
    private boolean tlsEnabled;

    @Option(
            names = "--tls-ca-file",
            paramLabel = "FILE",
            description = "PEM certificates to trust in place of the JDK's. Implies --tls.")
    private @Nullable Path authorityFile;

    private @Nullable ClientSettings settings;

    /** Reads the files on the first call only, because one may be a pipe. Thread-safe. */
    synchronized ClientSettings createSettings() {
        if (settings == null) {
            settings = new ClientSettings(
                    credentialOptions.loadCredentials(System.getenv()),
                    createTlsSocketFactory(tlsEnabled, "--tls-ca-file", authorityFile));
        }
        return settings;
    }

    /** {@code flag} names {@code authorityFile} in errors. Returns null for plain text. */
    static @Nullable SSLSocketFactory createTlsSocketFactory(
            boolean tlsEnabled, String flag, @Nullable Path authorityFile) {
        if (authorityFile == null) {
            return tlsEnabled ? (SSLSocketFactory) SSLSocketFactory.getDefault() : null;
        }
        try {
            var context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(PemFiles.readCertificates(flag, authorityFile))
                    .build();
            return context.context().getSocketFactory();
        } catch (SSLException | IllegalArgumentException failure) {
            throw new ConfigurationException(
                    "%s %s contains no PEM certificate".formatted(flag, authorityFile), failure);
        }
    }
}
