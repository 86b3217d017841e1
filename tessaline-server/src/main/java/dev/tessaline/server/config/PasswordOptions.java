package dev.tessaline.server.config;

import dev.tessaline.server.resp.session.Passwords;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for the passwords of the client port, shared by nodes, proxies and clients. */
final class PasswordOptions {
    static final String PASSWORD_VARIABLE = "TESSALINE_PASSWORD";
    static final String READ_ONLY_PASSWORD_VARIABLE = "TESSALINE_READ_ONLY_PASSWORD";
    static final String ADMIN_PASSWORD_VARIABLE = "TESSALINE_ADMIN_PASSWORD";

    @Option(
            names = "--password",
            paramLabel = "TEXT",
            description = "Client password. Default: $" + PASSWORD_VARIABLE + ".")
    private @Nullable String password;

    @Option(names = "--password-file", paramLabel = "FILE", description = "File that contains the client password.")
    private @Nullable Path passwordFile;

    @Option(
            names = "--read-only-password",
            paramLabel = "TEXT",
            description = "Client password that allows no writes. Default: $" + READ_ONLY_PASSWORD_VARIABLE + ".")
    private @Nullable String readOnlyPassword;

    @Option(
            names = "--read-only-password-file",
            paramLabel = "FILE",
            description = "File that contains the read-only password.")
    private @Nullable Path readOnlyPasswordFile;

    @Option(
            names = "--admin-password",
            paramLabel = "TEXT",
            description = "Password for administrative commands. Default: $" + ADMIN_PASSWORD_VARIABLE
                    + ", or else derived from the cluster secret, if any.")
    private @Nullable String adminPassword;

    @Option(
            names = "--admin-password-file",
            paramLabel = "FILE",
            description = "File that contains the admin password.")
    private @Nullable Path adminPasswordFile;

    Passwords loadPasswords(Map<String, String> environment) {
        return new Passwords(
                SecretFiles.loadSecrets(
                        "--read-only-password",
                        readOnlyPassword,
                        readOnlyPasswordFile,
                        environment.get(READ_ONLY_PASSWORD_VARIABLE)),
                SecretFiles.loadSecrets("--password", password, passwordFile, environment.get(PASSWORD_VARIABLE)),
                SecretFiles.loadSecrets(
                        "--admin-password",
                        adminPassword,
                        adminPasswordFile,
                        environment.get(ADMIN_PASSWORD_VARIABLE)));
    }

    List<Path> getFiles() {
        return TextFiles.listConfigured(readOnlyPasswordFile, passwordFile, adminPasswordFile);
    }
}
