package dev.tessaline.server.transport;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that authenticates peer connections and datagrams. Nodes without a configured secret share the empty one. */
public final class ClusterSecret {
    private static final String ALGORITHM = "HmacSHA256";

    private final String key;

    public ClusterSecret(String secret) {
        key = "tessaline peer key:" + secret;
    }

    Mac createMac() {
        return createMac(key);
    }

    /** Returns an HMAC-SHA256 under the UTF-8 bytes of {@code key}. */
    public static Mac createMac(String key) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key.getBytes(StandardCharsets.UTF_8), ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the Java platform must provide " + ALGORITHM, e);
        }
    }
}
