package dev.tessaline.bench.resp;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The command-line form of {@link RespSettings}. */
public final class RespOptions {
    @Option(
            names = "--routing",
            paramLabel = "MODE",
            description =
                    "SLOTS follows the slot map, LISTED_SLOTS does so among the given nodes only, PLAIN uses the given nodes in turn.")
    RespSettings.Routing routing;

    @Option(names = "--connections", paramLabel = "COUNT", description = "Connections from each thread to each node.")
    int connectionsPerThread;

    @Option(names = "--pipeline", paramLabel = "DEPTH", description = "Most requests in flight on one connection.")
    int pipelineDepth;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Longest wait for a connection or a reply.")
    long timeoutSeconds;

    @Option(
            names = "--password",
            paramLabel = "TEXT",
            defaultValue = "${env:TESSALINE_PASSWORD}",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Client password; also read from TESSALINE_PASSWORD.")
    @Nullable
    String password;

    @Option(
            names = "--split-mgets",
            description = "Send each key of an MGET to its own node, as a cluster client does.")
    boolean splitsMgets;

    @Option(
            names = "--setnewer-ttl",
            paramLabel = "SECONDS",
            description = "Write with SETNEWER and this time to live, which must outlast the run; 0 writes with SET.")
    long reportTimeToLiveSeconds;

    @Option(
            names = "--tls-ca-file",
            paramLabel = "FILE",
            description = "Connect with TLS, and trust these PEM certificates.")
    @Nullable
    Path authorityFile;

    public RespOptions(RespSettings defaults) {
        routing = defaults.routing();
        connectionsPerThread = defaults.connectionsPerThread();
        pipelineDepth = defaults.pipelineDepth();
        timeoutSeconds = defaults.timeout().toSeconds();
    }

    public RespSettings toSettings() {
        return new RespSettings(
                routing,
                connectionsPerThread,
                pipelineDepth,
                Duration.ofSeconds(timeoutSeconds),
                password,
                splitsMgets,
                Duration.ofSeconds(reportTimeToLiveSeconds),
                authorityFile == null ? null : createSslContext(authorityFile));
    }

    private static SslContext createSslContext(Path authorityFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(authorityFile.toFile())
                    .build();
        } catch (SSLException | IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "--tls-ca-file must contain a PEM certificate, got " + authorityFile, exception);
        }
    }
}
