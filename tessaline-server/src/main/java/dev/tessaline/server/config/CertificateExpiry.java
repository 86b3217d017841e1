package dev.tessaline.server.config;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** When the certificates that this node presents expire. Each load replaces the time of its flag. Thread-safe. */
public final class CertificateExpiry implements LocalHealth.Check {
    private static final Duration WARNING_PERIOD = Duration.ofDays(14);

    /** A short-lived certificate is renewed late, so it is a problem only in this last part of its validity. */
    private static final int WARNING_DIVISOR = 10;

    private final Map<String, Validity> validityByFlag = new ConcurrentHashMap<>();

    private record Validity(String flag, Instant start, Instant end) {
        boolean isEnding() {
            Duration remaining = Duration.between(Instant.now(), end);
            return remaining.compareTo(WARNING_PERIOD) < 0
                    && remaining.compareTo(Duration.between(start, end).dividedBy(WARNING_DIVISOR)) < 0;
        }
    }

    /**
     * Rejects a reload of {@code flag} whose {@code chain} is not valid now. The first load passes, because a node that clients
     * cannot reach is still a replica.
     */
    void checkReplacement(String flag, List<X509Certificate> chain) {
        if (!validityByFlag.containsKey(flag)) {
            return;
        }
        for (X509Certificate certificate : chain) {
            try {
                certificate.checkValidity();
            } catch (CertificateException failure) {
                throw new ConfigurationException(
                        "the certificate of %s in %s is valid only from %s to %s"
                                .formatted(
                                        certificate.getSubjectX500Principal(),
                                        flag,
                                        certificate.getNotBefore().toInstant(),
                                        certificate.getNotAfter().toInstant()),
                        failure);
            }
        }
    }

    void recordCertificate(String flag, X509Certificate certificate) {
        validityByFlag.put(
                flag,
                new Validity(
                        flag,
                        certificate.getNotBefore().toInstant(),
                        certificate.getNotAfter().toInstant()));
    }

    /** Returns the Unix time of the earliest expiry, or infinity without TLS. */
    public double getEarliestExpirySeconds() {
        return validityByFlag.values().stream()
                .mapToDouble(validity -> (double) validity.end.getEpochSecond())
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    @Override
    public Optional<Problem> findProblem(String name) {
        return validityByFlag.values().stream()
                .filter(Validity::isEnding)
                .findFirst()
                .map(validity -> new Problem(
                        ProblemKind.CERTIFICATE_EXPIRING,
                        name,
                        "the certificate in %s of %s is valid only until %s"
                                .formatted(validity.flag, name, validity.end),
                        "replace the file; the node reloads it"));
    }
}
