package dev.tessaline.server.config;

import dev.tessaline.server.resp.session.Passwords;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for secrets, shared by nodes and clients. Each secret comes from a value, a file or the environment. */
public final class CredentialOptions {
    private static final String CLUSTER_SECRET_VARIABLE = "TESSALINE_CLUSTER_SECRET";
    private static final String PASSWORD_VARIABLE = "TESSALINE_PASSWORD";
    private static final String READ_ONLY_PASSWORD_VARIABLE = "TESSALINE_READ_ONLY_PASSWORD";
    private static final String ADMIN_PASSWORD_VARIABLE = "TESSALINE_ADMIN_PASSWORD";
    public static final Set<String> ENVIRONMENT_VARIABLES =
            Set.of(CLUSTER_SECRET_VARIABLE, PASSWORD_VARIABLE, READ_ONLY_PASSWORD_VARIABLE, ADMIN_PASSWORD_VARIABLE);

    /** The old and the new secret of a rotation. */
    private static final int MAX_SECRETS_PER_FILE = 2;

    /** OpenSSL wraps after 64 characters, and coreutils after 76. A hexadecimal first line is a whole secret. */
    private static final Pattern WRAPPED_BASE64_PATTERN =
            Pattern.compile("(?!\\p{XDigit}+\n)([\\p{Alnum}+/]{64}|[\\p{Alnum}+/]{76})\n([\\p{Alnum}+/=]{4})+");

    /** xxd wraps after 60 digits, and coreutils after 76. */
    private static final Pattern WRAPPED_HEXADECIMAL_PATTERN =
            Pattern.compile("(\\p{XDigit}{60}|\\p{XDigit}{76})\n(\\p{XDigit}{2})+");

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
                loadSecrets(
                        "--cluster-secret", clusterSecret, clusterSecretFile, environment.get(CLUSTER_SECRET_VARIABLE)),
                new Passwords(
                        loadSecrets(
                                "--read-only-password",
                                readOnlyPassword,
                                readOnlyPasswordFile,
                                environment.get(READ_ONLY_PASSWORD_VARIABLE)),
                        loadSecrets("--password", password, passwordFile, environment.get(PASSWORD_VARIABLE)),
                        loadSecrets(
                                "--admin-password",
                                adminPassword,
                                adminPasswordFile,
                                environment.get(ADMIN_PASSWORD_VARIABLE))));
    }

    List<Path> getFiles() {
        return TextFiles.listConfigured(clusterSecretFile, readOnlyPasswordFile, passwordFile, adminPasswordFile);
    }

    private static List<String> loadSecrets(
            String flag, @Nullable String value, @Nullable Path file, @Nullable String environmentValue) {
        if (value != null && file != null) {
            throw new ConfigurationException("%s and %s-file are both set; keep one".formatted(flag, flag));
        }
        if (file != null) {
            return readSecrets(flag + "-file", file);
        }
        if (value == null) {
            return environmentValue == null || environmentValue.isEmpty() ? List.of() : List.of(environmentValue);
        }
        if (value.isEmpty()) {
            throw new ConfigurationException(flag + " is empty");
        }
        return List.of(value);
    }

    private static List<String> readSecrets(String flag, Path file) {
        List<String> secrets = TextFiles.readText(flag, file)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (secrets.isEmpty()) {
            throw new ConfigurationException("%s %s is empty".formatted(flag, file));
        }
        rejectComments(flag, file, secrets, List.of("#"));
        if (secrets.size() > MAX_SECRETS_PER_FILE) {
            throw new ConfigurationException(
                    "%s %s has %d lines; expected one secret, or one per line for the old and the new secret"
                            .formatted(flag, file, secrets.size()));
        }
        if (secrets.size() == MAX_SECRETS_PER_FILE) {
            checkLinesAreSecrets(flag, file, secrets);
        }
        return secrets;
    }

    /** Rejects two {@code lines} of which one is easy to guess because it was not meant as a secret of its own. */
    private static void checkLinesAreSecrets(String flag, Path file, List<String> lines) {
        rejectComments(flag, file, lines, List.of(";", "//"));
        String text = String.join("\n", lines);
        boolean hexadecimal = WRAPPED_HEXADECIMAL_PATTERN.matcher(text).matches();
        if (lines.getLast().length() < lines.getFirst().length()
                && (hexadecimal || WRAPPED_BASE64_PATTERN.matcher(text).matches())) {
            throw new ConfigurationException(
                    "%s %s looks like one %s value on two lines, but each line is accepted as a secret; pass an existing value in its environment variable, or create one with `openssl rand -hex 32`"
                            .formatted(flag, file, hexadecimal ? "hexadecimal" : "Base64"));
        }
    }

    /** A line with one of {@code prefixes} is not skipped, because it could also be a secret that clients use. */
    private static void rejectComments(String flag, Path file, List<String> lines, List<String> prefixes) {
        for (String prefix : prefixes) {
            if (lines.stream().anyMatch(line -> line.startsWith(prefix))) {
                throw new ConfigurationException(
                        "%s %s has a comment, a line that starts with '%s'; delete it, or pass a secret with that prefix in its environment variable"
                                .formatted(flag, file, prefix));
            }
        }
    }
}
