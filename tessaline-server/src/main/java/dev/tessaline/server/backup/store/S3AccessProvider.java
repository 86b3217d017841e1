package dev.tessaline.server.backup.store;

import dev.tessaline.server.config.ConfigurationException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** Takes the endpoint, region and identity from where the AWS tools do, and renews temporary credentials. Thread-safe. */
public final class S3AccessProvider {
    private static final Pattern ENDPOINT =
            Pattern.compile("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:[0-9]{1,5})?(/[\\w./-]*)?");

    private final AwsCredentialsProvider credentials;
    private final String endpoint;
    private final boolean virtualHosted;
    private final String region;

    /** The arguments, unless null, override the AWS configuration. */
    public S3AccessProvider(@Nullable String endpointFlag, @Nullable String regionFlag) {
        var configuration = new AwsConfiguration();
        region = regionFlag != null ? regionFlag : configuration.resolveRegion();
        if (!region.matches("[A-Za-z0-9][A-Za-z0-9-]*")) {
            throw new ConfigurationException(
                    "--s3-region must be a name such as eu-west-1, got '%s'".formatted(region));
        }
        Optional<String> configuredEndpoint =
                Optional.ofNullable(endpointFlag).or(configuration::findConfiguredEndpoint);
        virtualHosted = configuredEndpoint.isEmpty();
        endpoint = configuredEndpoint.orElseGet(() -> configuration.resolveAmazonEndpoint(region));
        if (!ENDPOINT.matcher(endpoint).matches()) {
            throw new ConfigurationException(
                    "--s3-endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT], as must a configured endpoint");
        }
        credentials = configuration.selectCredentialsProvider(region);
    }

    public S3Access getAccess() {
        try {
            return S3Access.of(endpoint, virtualHosted, region, credentials.resolveCredentials());
        } catch (RuntimeException failure) {
            throw new ConfigurationException(
                    "found no S3 credentials (%s); set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"
                            .formatted(failure.getMessage()),
                    failure);
        }
    }
}
