package dev.tessaline.server.backup.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * How to reach an S3 service. It is complete, so a node's own AWS configuration has no effect.
 *
 * @param virtualHosted whether the bucket goes in the host name, and not in the path
 */
public record S3Access(
        String endpoint,
        boolean virtualHosted,
        String region,
        String accessKeyId,
        String secretAccessKey,
        @Nullable String sessionToken) {
    public S3Access {
        Objects.requireNonNull(endpoint, "endpoint");
    }

    static S3Access of(String endpoint, boolean virtualHosted, String region, AwsCredentials credentials) {
        return new S3Access(
                endpoint,
                virtualHosted,
                region,
                credentials.accessKeyId(),
                credentials.secretAccessKey(),
                credentials instanceof AwsSessionCredentials session ? session.sessionToken() : null);
    }

    AwsCredentials toCredentials() {
        return sessionToken == null
                ? AwsBasicCredentials.create(accessKeyId, secretAccessKey)
                : AwsSessionCredentials.create(accessKeyId, secretAccessKey, sessionToken);
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
        return "S3Access[%s, %s]".formatted(endpoint, region);
    }
}
