package dev.tessaline.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for the secret that nodes share with proxies. */
final class ProxySecretOptions {
    static final String VARIABLE = "TESSALINE_PROXY_SECRET";

    @Option(
            names = "--proxy-secret",
            paramLabel = "TEXT",
            description = "Secret with which a proxy may read and write keys. Default: $" + VARIABLE + ".")
    private @Nullable String secret;

    @Option(names = "--proxy-secret-file", paramLabel = "FILE", description = "File that contains the proxy secret.")
    private @Nullable Path secretFile;

    List<String> loadSecrets(Map<String, String> environment) {
        return SecretFiles.loadSecrets("--proxy-secret", secret, secretFile, environment.get(VARIABLE));
    }

    /** Returns {@code otherFiles} and the file of this secret, if any. */
    List<Path> addFile(List<Path> otherFiles) {
        return Stream.concat(otherFiles.stream(), Stream.ofNullable(secretFile)).toList();
    }
}
