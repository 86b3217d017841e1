package dev.tessaline.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Loads a secret from a value, a file or the environment. */
public final class SecretFiles {
    /** The old and the new secret of a rotation. */
    private static final int MAX_SECRETS_PER_FILE = 2;

    /** OpenSSL wraps after 64 characters, and coreutils after 76. A hexadecimal first line is a whole secret. */
    private static final Pattern WRAPPED_BASE64_PATTERN =
            Pattern.compile("(?!\\p{XDigit}+\n)([\\p{Alnum}+/]{64}|[\\p{Alnum}+/]{76})\n([\\p{Alnum}+/=]{4})+");

    /** xxd wraps after 60 digits, and coreutils after 76. */
    private static final Pattern WRAPPED_HEXADECIMAL_PATTERN =
            Pattern.compile("(\\p{XDigit}{60}|\\p{XDigit}{76})\n(\\p{XDigit}{2})+");

    private SecretFiles() {}

    public static List<String> loadSecrets(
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
