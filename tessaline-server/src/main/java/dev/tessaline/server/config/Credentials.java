package dev.tessaline.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.resp.session.Passwords;
import dev.tessaline.server.transport.ClusterSecret;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The secrets of a cluster. Each list is empty if its secret is not configured, and has two values during a rotation. Both
 * are then accepted, and the first is sent.
 */
public record Credentials(List<String> clusterSecrets, List<String> proxySecrets, Passwords passwords) {
    public static final Credentials NONE = new Credentials(List.of(), List.of(), Passwords.NONE);

    private static final String ADMIN_PASSWORD_LABEL = "tessaline admin password";

    /** Without an explicit admin password, one is derived, so that the cluster secret is never sent to a client port. */
    public Credentials {
        if (passwords.admin().isEmpty()) {
            passwords = new Passwords(
                    passwords.readOnly(),
                    passwords.client(),
                    clusterSecrets.stream()
                            .map(Credentials::deriveAdminPassword)
                            .toList());
        }
    }

    Credentials withProxySecrets(List<String> secrets) {
        return new Credentials(clusterSecrets, secrets, passwords);
    }

    /** Rejects the credentials of a node if one of them would grant the access of another. */
    void checkSeparation() {
        if (!passwords.client().isEmpty() && passwords.admin().isEmpty()) {
            throw new ConfigurationException("--password needs --admin-password or --cluster-secret, because"
                    + " administrative commands have a credential of their own");
        }
        if (!proxySecrets.isEmpty() && clusterSecrets.isEmpty()) {
            throw new ConfigurationException(
                    "--proxy-secret needs --cluster-secret, because a proxy could otherwise connect as a member");
        }
        checkDistinct();
    }

    /** Rejects the credentials of a node or a proxy if two of them are equal, or if one restricts nothing. */
    void checkDistinct() {
        if (Stream.of(clusterSecrets, passwords.admin(), passwords.client(), passwords.readOnly())
                .anyMatch(others -> !Collections.disjoint(proxySecrets, others))) {
            throw new ConfigurationException("--proxy-secret must differ from the passwords and from --cluster-secret");
        }
        if (!passwords.readOnly().isEmpty() && passwords.client().isEmpty()) {
            throw new ConfigurationException(
                    "--read-only-password needs --password, because clients could otherwise write without a password");
        }
        List<String> privileged = Stream.concat(passwords.admin().stream(), clusterSecrets.stream())
                .toList();
        if (!Collections.disjoint(passwords.client(), privileged)) {
            throw new ConfigurationException("--password must differ from --admin-password and --cluster-secret");
        }
        if (!Collections.disjoint(passwords.readOnly(), privileged)
                || !Collections.disjoint(passwords.readOnly(), passwords.client())) {
            throw new ConfigurationException(
                    "--read-only-password must differ from --password, --admin-password and --cluster-secret");
        }
    }

    private static String deriveAdminPassword(String clusterSecret) {
        return HexFormat.of()
                .formatHex(ClusterSecret.createMac(clusterSecret).doFinal(ADMIN_PASSWORD_LABEL.getBytes(UTF_8)));
    }

    @Override
    public String toString() {
        return "Credentials[redacted]";
    }
}
