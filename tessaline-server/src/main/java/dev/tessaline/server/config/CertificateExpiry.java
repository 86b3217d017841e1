package dev.tessaline.server.config;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** When the certificates that this node presents expire. Each load replaces the times of its flag. Thread-safe. */
public final class CertificateExpiry implements LocalHealth.Check {
    private static final Duration WARNING_PERIOD = Duration.ofDays(14);

    /** A short-lived certificate is renewed late, so it is a problem only in this last part of its validity. */
    private static final int WARNING_DIVISOR = 10;

    private final Map<String, List<Validity>> validityByFlag = new ConcurrentHashMap<>();

    private record Validity(String flag, String subject, Instant start, Instant end) {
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
        if (validityByFlag.containsKey(flag)) {
            checkValidity(flag, chain);
        }
    }

    /** The failure is transient, because the clock of a machine that has just booted may be wrong. */
    static void checkValidity(String flag, List<X509Certificate> chain) {
        for (X509Certificate certificate : chain) {
            try {
                certificate.checkValidity();
            } catch (CertificateException failure) {
                throw ConfigurationException.createTransient(
                        "the certificate of %s in %s is valid only from %s to %s; renew it, or correct the clock"
                                .formatted(
                                        certificate.getSubjectX500Principal(),
                                        flag,
                                        certificate.getNotBefore().toInstant(),
                                        certificate.getNotAfter().toInstant()),
                        failure);
            }
        }
    }

    /** A handshake fails once any certificate of {@code chain} has expired. */
    void recordChain(String flag, List<X509Certificate> chain) {
        validityByFlag.put(
                flag,
                chain.stream()
                        .map(certificate -> new Validity(
                                flag,
                                certificate.getSubjectX500Principal().toString().replaceAll("\\p{Cc}", "?"),
                                certificate.getNotBefore().toInstant(),
                                certificate.getNotAfter().toInstant()))
                        .toList());
    }

    /** Returns the Unix time of the earliest expiry, or infinity without TLS. */
    public double getEarliestExpirySeconds() {
        return validityByFlag.values().stream()
                .flatMap(List::stream)
                .mapToDouble(validity -> (double) validity.end.getEpochSecond())
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    @Override
    public Optional<Problem> findProblem(String name) {
        return validityByFlag.values().stream()
                .flatMap(List::stream)
                .filter(Validity::isEnding)
                .min(Comparator.comparing(Validity::end))
                .map(validity -> new Problem(
                        ProblemKind.CERTIFICATE_EXPIRING,
                        name,
                        "the certificate of %s in %s of %s is valid only until %s"
                                .formatted(validity.subject, validity.flag, name, validity.end),
                        "replace the file; the node reloads it"));
    }
}
