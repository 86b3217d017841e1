package dev.tessaline.server.transport;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The keys that authenticate peer connections and datagrams. A node signs with its first secret and accepts any. Nodes without
 * a configured secret share the empty one. Not thread-safe.
 */
public final class ClusterSecret {
    private static final String ALGORITHM = "HmacSHA256";

    private final Supplier<List<String>> secretSource;
    private @Nullable List<String> secrets;
    private List<Mac> macs = List.of();

    ClusterSecret(Supplier<List<String>> secretSource) {
        this.secretSource = secretSource;
    }

    /** Returns the first {@code tagLength} bytes of the HMAC of the remaining bytes of {@code content}. */
    byte[] computeTag(ByteBuffer content, int tagLength) {
        return computeTag(getMacs().getFirst(), content, tagLength);
    }

    private static byte[] computeTag(Mac mac, ByteBuffer content, int tagLength) {
        mac.update(content.duplicate());
        return Arrays.copyOf(mac.doFinal(), tagLength);
    }

    boolean isAuthentic(ByteBuffer content, byte[] tag) {
        return findMac(content, tag) != null;
    }

    /** Returns the tag of {@code otherContent} under the secret that gives {@code content} the {@code tag}, or else none. */
    byte[] computeTagWithKeyOf(ByteBuffer content, byte[] tag, ByteBuffer otherContent) {
        Mac mac = findMac(content, tag);
        return mac == null ? new byte[0] : computeTag(mac, otherContent, tag.length);
    }

    private @Nullable Mac findMac(ByteBuffer content, byte[] tag) {
        for (Mac mac : getMacs()) {
            if (MessageDigest.isEqual(computeTag(mac, content, tag.length), tag)) {
                return mac;
            }
        }
        return null;
    }

    private List<Mac> getMacs() {
        List<String> presentSecrets = secretSource.get();
        if (!presentSecrets.equals(secrets)) {
            secrets = presentSecrets;
            macs = (secrets.isEmpty() ? Stream.of("") : secrets.stream())
                    .map(secret -> createMac("tessaline peer key:" + secret))
                    .toList();
        }
        return macs;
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
