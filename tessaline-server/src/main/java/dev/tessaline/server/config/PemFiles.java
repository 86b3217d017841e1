package dev.tessaline.server.config;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads certificates and private keys, with errors that name the flag, the file and the remedy. */
public final class PemFiles {
    private static final Pattern ENCRYPTED_KEY_PATTERN =
            Pattern.compile("BEGIN ENCRYPTED PRIVATE KEY|Proc-Type: 4,ENCRYPTED");
    private static final Pattern OTHER_KEY_PATTERN = Pattern.compile("BEGIN \\w+ PRIVATE KEY");

    private static final String CERTIFICATE_LABEL_PATTERN = "(?:X509 |TRUSTED )?CERTIFICATE";

    private PemFiles() {}

    /** Returns the certificates, at least one, in the {@code file} that {@code flag} names. */
    public static List<X509Certificate> readCertificates(String flag, @Nullable Path file) {
        List<X509Certificate> certificates = new ArrayList<>();
        try {
            String text = readText(flag, file);
            List<byte[]> blocks = decodeBlocks(text, CERTIFICATE_LABEL_PATTERN);
            if (countMatches(text, "-----BEGIN") != countMatches(text, "-----END")
                    || countMatches(text, "-----BEGIN " + CERTIFICATE_LABEL_PATTERN + "-----") != blocks.size()) {
                throw new ConfigurationException(
                        "%s %s has an incomplete PEM block; copy the whole file again".formatted(flag, file));
            }
            for (byte[] block : blocks) {
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            }
        } catch (CertificateException | IllegalArgumentException failure) {
            throw new ConfigurationException(
                    "%s %s has an invalid certificate: %s".formatted(flag, file, failure.getMessage()), failure);
        }
        if (certificates.isEmpty()) {
            throw new ConfigurationException("%s %s has no PEM certificate (BEGIN CERTIFICATE)".formatted(flag, file));
        }
        return certificates;
    }

    /** Returns the key in the {@code file} that {@code flag} names, which must have the algorithm of {@code certificate}. */
    static PrivateKey readPrivateKey(String flag, @Nullable Path file, X509Certificate certificate) {
        String text = readText(flag, file);
        String algorithm = certificate.getPublicKey().getAlgorithm();
        try {
            List<byte[]> blocks = decodeBlocks(text, "PRIVATE KEY");
            if (blocks.isEmpty()) {
                throw new ConfigurationException("%s %s %s".formatted(flag, file, describeMissingKey(text)));
            }
            return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(blocks.getFirst()));
        } catch (GeneralSecurityException | IllegalArgumentException failure) {
            throw new ConfigurationException(
                    "%s %s must be a valid %s key, like that of its certificate: %s"
                            .formatted(flag, file, algorithm, failure.getMessage()),
                    failure);
        }
    }

    private static String describeMissingKey(String text) {
        if (ENCRYPTED_KEY_PATTERN.matcher(text).find()) {
            return "is encrypted; decrypt it with `openssl pkey -in FILE -out NEW_FILE`";
        }
        return OTHER_KEY_PATTERN
                .matcher(text)
                .results()
                .findFirst()
                .map(match ->
                        "has %s, not PKCS #8 (BEGIN PRIVATE KEY); convert it with `openssl pkey -in FILE -out NEW_FILE`"
                                .formatted(match.group()))
                .orElse("has no PEM key (BEGIN PRIVATE KEY)");
    }

    private static long countMatches(String text, String pattern) {
        return Pattern.compile(pattern).matcher(text).results().count();
    }

    private static List<byte[]> decodeBlocks(String text, String labelPattern) {
        return Pattern.compile("-----BEGIN %s-----([^-]*)-----END".formatted(labelPattern))
                .matcher(text)
                .results()
                .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
                .toList();
    }

    private static String readText(String flag, @Nullable Path file) {
        if (file == null) {
            throw new ConfigurationException(flag + " is required with the other TLS settings");
        }
        // This encoding accepts any bytes, so a DER or PKCS #12 file is reported as having no PEM block.
        return TextFiles.readText(flag, file, StandardCharsets.ISO_8859_1);
    }
}
