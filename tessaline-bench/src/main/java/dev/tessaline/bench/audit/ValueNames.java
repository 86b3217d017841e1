package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Translates values into the strings of a {@link KeyCommand}. A <em>text key</em> holds numbers and appended tokens, which
 * are their own names. The name of any other value is its digest.
 *
 * <p>The <em>origin</em> of a value is the SET or report from which INCRBY and APPEND have derived it. For a text key, an
 * {@link Access} has the digest of the origin, which is {@link Access#ABSENT} if they began with an absent key.
 */
final class ValueNames {
    static final String TEXT_KEY_PREFIX = "audit:text:";

    /** A SET of a text key writes a multiple of this, which exceeds the sum of all increments. */
    static final long NUMBER_SPACING = 1_000_000_000L;

    private static final String DIGEST_PREFIX = "#";

    private ValueNames() {}

    static boolean isTextKey(String key) {
        return key.startsWith(TEXT_KEY_PREFIX);
    }

    static @Nullable String getName(String key, byte @Nullable [] value) {
        return value != null && isTextKey(key)
                ? new String(value, StandardCharsets.US_ASCII)
                : getDigestName(Access.computeDigest(value));
    }

    static @Nullable String getDigestName(long digest) {
        return digest == Access.ABSENT ? null : DIGEST_PREFIX + digest;
    }

    static long getOriginDigest(@Nullable String name) {
        if (name == null || name.indexOf(KeyCommand.TOKEN_PREFIX) == 0) {
            return Access.ABSENT;
        }
        try {
            if (name.startsWith(DIGEST_PREFIX)) {
                return Long.parseLong(name.substring(DIGEST_PREFIX.length()));
            }
            int tokenIndex = name.indexOf(KeyCommand.TOKEN_PREFIX);
            long number = Long.parseLong(tokenIndex < 0 ? name : name.substring(0, tokenIndex));
            return number - number % NUMBER_SPACING;
        } catch (NumberFormatException _) {
            // No client has written this value, so it gets a digest that no write has.
            return Access.computeDigest(name.getBytes(StandardCharsets.US_ASCII));
        }
    }
}
