package dev.tessaline.server.backup.store;

import dev.tessaline.server.config.ConfigurationException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;

/** Takes credentials from where the AWS tools do, and renews temporary ones. Thread-safe. */
public final class S3AccessProvider {
    private final AwsCredentialsProvider credentials =
            DefaultCredentialsProvider.builder().build();
    private final @Nullable String endpoint;
    private final String region;

    public S3AccessProvider(@Nullable String endpoint, String region) {
        this.endpoint = endpoint;
        this.region = region;
    }

    public S3Access getAccess() {
        try {
            return S3Access.of(endpoint, region, credentials.resolveCredentials());
        } catch (SdkException failure) {
            throw new ConfigurationException(
                    "found no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE",
                    failure);
        }
    }
}
