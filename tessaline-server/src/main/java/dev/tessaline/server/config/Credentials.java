package dev.tessaline.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.transport.ClusterSecret;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The three secrets of a cluster; each is null if it is not configured. */
public record Credentials(
        @Nullable String clusterSecret,
        @Nullable String clientPassword,
        @Nullable String adminPassword) {
    public static final Credentials NONE = new Credentials(null, null, null);

    private static final String ADMIN_PASSWORD_LABEL = "tessaline admin password";

    /** Without an explicit admin password, one is derived, so that the cluster secret is never sent to a client port. */
    public Credentials {
        if (adminPassword == null && clusterSecret != null) {
            adminPassword = deriveAdminPassword(clusterSecret);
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
