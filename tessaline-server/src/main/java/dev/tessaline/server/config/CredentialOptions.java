package dev.tessaline.server.config;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for secrets, shared by nodes and clients. Each secret comes from a value, a file or the environment. */
public final class CredentialOptions {
    private static final String CLUSTER_SECRET_VARIABLE = "TESSALINE_CLUSTER_SECRET";
    private static final String PASSWORD_VARIABLE = "TESSALINE_PASSWORD";
    private static final String ADMIN_PASSWORD_VARIABLE = "TESSALINE_ADMIN_PASSWORD";
    public static final Set<String> ENVIRONMENT_VARIABLES =
            Set.of(CLUSTER_SECRET_VARIABLE, PASSWORD_VARIABLE, ADMIN_PASSWORD_VARIABLE);

    @Option(
            names = "--password",
            paramLabel = "TEXT",
            description = "Client password. Default: $" + PASSWORD_VARIABLE + ".")
    private @Nullable String password;

    @Option(names = "--password-file", paramLabel = "FILE", description = "File that contains the client password.")
    private @Nullable Path passwordFile;

    @Option(
            names = "--admin-password",
            paramLabel = "TEXT",
            description = "Password for administrative commands. Default: $" + ADMIN_PASSWORD_VARIABLE
                    + ", or else derived from the cluster secret.")
    private @Nullable String adminPassword;

    @Option(
            names = "--admin-password-file",
            paramLabel = "FILE",
            description = "File that contains the admin password.")
    private @Nullable Path adminPasswordFile;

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
                loadSecret(
                        "--cluster-secret", clusterSecret, clusterSecretFile, environment.get(CLUSTER_SECRET_VARIABLE)),
                loadSecret("--password", password, passwordFile, environment.get(PASSWORD_VARIABLE)),
                loadSecret(
                        "--admin-password",
                        adminPassword,
                        adminPasswordFile,
                        environment.get(ADMIN_PASSWORD_VARIABLE)));
    }

    private static @Nullable String loadSecret(
            String flag, @Nullable String value, @Nullable Path file, @Nullable String environmentValue) {
        if (value != null && file != null) {
            throw new ConfigurationException("%s and %s-file are both set; keep one".formatted(flag, flag));
        }
        String secret = file != null ? TextFiles.readText(flag + "-file", file).strip() : value;
        if (secret == null) {
            return environmentValue == null || environmentValue.isEmpty() ? null : environmentValue;
        }
        if (secret.isEmpty()) {
            throw new ConfigurationException((file == null ? flag : flag + "-file " + file) + " is empty");
        }
        return secret;
    }
}
