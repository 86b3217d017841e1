package dev.tessaline.server.transport;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that authenticates peer connections and datagrams. Nodes without a configured secret share the empty one. */
public final class ClusterSecret {
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    public ClusterSecret(String secret) {
        key = new SecretKeySpec(("tessaline peer key:" + secret).getBytes(StandardCharsets.UTF_8), ALGORITHM);
    }

    Mac createMac() {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the Java platform must provide " + ALGORITHM, e);
        }
    }
}
