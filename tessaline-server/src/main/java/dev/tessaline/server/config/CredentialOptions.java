package dev.tessaline.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags for secrets, shared by nodes and clients. Each secret comes from a value, a file or the environment. */
public final class CredentialOptions {
    private static final String CLUSTER_SECRET_VARIABLE = "TESSALINE_CLUSTER_SECRET";
    public static final Set<String> ENVIRONMENT_VARIABLES = Set.of(
            CLUSTER_SECRET_VARIABLE,
            ProxySecretOptions.VARIABLE,
            PasswordOptions.PASSWORD_VARIABLE,
            PasswordOptions.READ_ONLY_PASSWORD_VARIABLE,
            PasswordOptions.ADMIN_PASSWORD_VARIABLE);

    @Mixin
    private final PasswordOptions passwordOptions = new PasswordOptions();

    @Option(
            names = "--cluster-secret",
            paramLabel = "TEXT",
            description = "Secret that authenticates peers. Default: $" + CLUSTER_SECRET_VARIABLE + ".")
    private @Nullable String clusterSecret;

    @Option(
            names = "--cluster-secret-file",
            paramLabel = "FILE",
            description = "File that contains the cluster secret.")
    private @Nullable Path clusterSecretFile;

    public Credentials loadCredentials(Map<String, String> environment) {
        return new Credentials(
                SecretFiles.loadSecrets(
                        "--cluster-secret", clusterSecret, clusterSecretFile, environment.get(CLUSTER_SECRET_VARIABLE)),
                List.of(),
                passwordOptions.loadPasswords(environment));
    }

    List<Path> getFiles() {
        return Stream.concat(TextFiles.listConfigured(clusterSecretFile).stream(), passwordOptions.getFiles().stream())
                .toList();
    }
}
