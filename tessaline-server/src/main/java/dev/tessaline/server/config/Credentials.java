package dev.tessaline.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The three secrets of a cluster; each is null if it is not configured. */
public record Credentials(
        @Nullable String clusterSecret,
        @Nullable String clientPassword,
        @Nullable String adminPassword) {
    public static final Credentials NONE = new Credentials(null, null, null);

    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final String ADMIN_PASSWORD_LABEL = "tessaline admin password";

    /** Without an explicit admin password, one is derived, so that the cluster secret is never sent to a client port. */
    public Credentials {
        if (adminPassword == null && clusterSecret != null) {
            adminPassword = deriveAdminPassword(clusterSecret);
        }
    }

    private static String deriveAdminPassword(String clusterSecret) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(clusterSecret.getBytes(UTF_8), MAC_ALGORITHM));
            return HexFormat.of().formatHex(mac.doFinal(ADMIN_PASSWORD_LABEL.getBytes(UTF_8)));
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", failure);
        }
    }

    @Override
    public String toString() {
        return "Credentials[redacted]";
    }
}
