package dev.tessaline.server.backup.store;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * How to reach an S3 service.
 *
 * @param endpoint null for Amazon's own
 */
public record S3Access(
        @Nullable String endpoint,
        String region,
        String accessKeyId,
        String secretAccessKey,
        @Nullable String sessionToken) {
    static S3Access of(@Nullable String endpoint, String region, AwsCredentials credentials) {
        return new S3Access(
                endpoint,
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
