package dev.tessaline.server.config;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;

/** Checks the certificate chain of the client port, whose authority only the clients know. */
final class ServerChains {
    /** The object identifiers of serverAuth and anyExtendedKeyUsage. */
    private static final List<String> SERVER_USAGES = List.of("1.3.6.1.5.5.7.3.1", "2.5.29.37.0");

    private ServerChains() {}

    /** Throws a {@link ConfigurationException} if clients that accept {@code previousChain}, which may be empty, would reject {@code chain}. */
    static void checkChain(String setting, List<X509Certificate> chain, List<X509Certificate> previousChain) {
        if (!allowsServers(chain.getFirst())) {
            throw new ConfigurationException("the extended key usage of %s must include serverAuth".formatted(setting));
        }
        for (X509Certificate certificate : chain) {
            List<X509Certificate> issuers = listIssuers(certificate, chain);
            if (!issuers.isEmpty()
                    && !isSignedBy(certificate, certificate)
                    && issuers.stream().noneMatch(issuer -> isSignedBy(certificate, issuer))) {
                throw new ConfigurationException("the certificate of %s in %s lacks a valid signature of %s"
                        .formatted(
                                certificate.getSubjectX500Principal(), setting, certificate.getIssuerX500Principal()));
            }
        }
        // A file that is cut between two certificates is well-formed. Clients have the root themselves.
        X509Certificate leaf = chain.getFirst();
        if (listIssuers(leaf, chain).isEmpty()
                && listIssuers(leaf, previousChain).stream().anyMatch(issuer -> !isSelfIssued(issuer))) {
            throw new ConfigurationException(
                    "%s lacks the intermediate certificate of %s, which it had before; append it, or restart to do without it"
                            .formatted(setting, leaf.getIssuerX500Principal()));
        }
    }

    private static List<X509Certificate> listIssuers(X509Certificate certificate, List<X509Certificate> chain) {
        return chain.stream()
                .skip(1)
                .filter(issuer -> issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .toList();
    }

    private static boolean isSelfIssued(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static boolean allowsServers(X509Certificate certificate) {
        try {
            List<String> usages = certificate.getExtendedKeyUsage();
            return usages == null || !Collections.disjoint(usages, SERVER_USAGES);
        } catch (CertificateParsingException _) {
            return false;
        }
    }
}
