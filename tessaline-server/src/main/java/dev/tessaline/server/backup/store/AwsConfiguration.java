package dev.tessaline.server.backup.store;

import dev.tessaline.server.config.ConfigurationException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** The settings that the AWS tools share, from the environment or else from the selected profile. */
final class AwsConfiguration {
    private final ProfileFile profileFile;
    private final String profileName;
    private final Map<String, String> profile;

    AwsConfiguration() {
        Optional<String> selectedName = findVariable("AWS_PROFILE").or(() -> findVariable("AWS_DEFAULT_PROFILE"));
        try {
            profileFile = ProfileFile.defaultProfileFile();
        } catch (IllegalArgumentException | IllegalStateException failure) {
            throw new ConfigurationException("cannot read the AWS profiles: " + failure.getMessage(), failure);
        }
        profileName = selectedName.orElse("default");
        if (selectedName.isPresent() && profileFile.profile(profileName).isEmpty()) {
            throw new ConfigurationException("the selected AWS profile '%s' does not exist".formatted(profileName));
        }
        profile = profileFile.profile(profileName).map(Profile::properties).orElse(Map.of());
    }

    String resolveRegion() {
        return findVariable("AWS_REGION")
                .or(() -> findSetting("AWS_DEFAULT_REGION", "region"))
                .orElse("us-east-1");
    }

    Optional<String> findConfiguredEndpoint() {
        if (isEnabled("ignore_configured_endpoint_urls")) {
            return Optional.empty();
        }
        return findVariable("AWS_ENDPOINT_URL_S3")
                .or(() -> findVariable("AWS_ENDPOINT_URL"))
                .or(() -> findProperty("services").flatMap(this::findServiceEndpoint))
                .or(() -> findProperty("s3.endpoint_url"))
                .or(() -> findProperty("endpoint_url"));
    }

    String resolveAmazonEndpoint(String region) {
        return S3EndpointProvider.defaultProvider()
                .resolveEndpoint(parameters -> parameters
                        .region(Region.of(region))
                        .useFips(isEnabled("use_fips_endpoint"))
                        .useDualStack(isEnabled("use_dualstack_endpoint")))
                .join()
                .endpointUrl()
                .toUri()
                .toString();
    }

    /**
     * Returns the provider of the first source that is configured. The SDK's chain would go on to the next source if that one
     * fails, and so in the end act as the machine.
     */
    AwsCredentialsProvider selectCredentialsProvider(String region) {
        // The SDK builds its STS clients from these properties. Without a region, they ignore a configured endpoint.
        System.setProperty("aws.region", region);
        System.setProperty("aws.profile", profileName);
        if (hasVariable("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")) {
            return EnvironmentVariableCredentialsProvider.create();
        }
        boolean profileHasIdentity = profile.keySet().stream()
                .anyMatch(name -> name.matches("(aws|role|credential|sso|web_identity|login)_.*|source_profile"));
        boolean profileTakesPrecedence = profileHasIdentity && hasVariable("AWS_PROFILE", "AWS_DEFAULT_PROFILE");
        if (hasVariable("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN") && !profileTakesPrecedence) {
            return WebIdentityTokenFileCredentialsProvider.create();
        }
        if (profileHasIdentity) {
            return ProfileCredentialsProvider.builder()
                    .profileFile(ProfileFileSupplier.defaultSupplier())
                    .profileName(profileName)
                    .build();
        }
        return hasVariable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI")
                ? ContainerCredentialsProvider.create()
                : InstanceProfileCredentialsProvider.create();
    }

    private Optional<String> findServiceEndpoint(String sectionName) {
        return profileFile
                .getSection("services", sectionName)
                .orElseThrow(() -> new ConfigurationException(
                        "the AWS profile '%s' names the section [services %s], which does not exist"
                                .formatted(profileName, sectionName)))
                .property("s3.endpoint_url");
    }

    private boolean isEnabled(String property) {
        return findSetting("AWS_" + property.toUpperCase(Locale.ROOT), property)
                .map(Boolean::parseBoolean)
                .orElse(false);
    }

    private Optional<String> findSetting(String variable, String property) {
        return findVariable(variable).or(() -> findProperty(property));
    }

    private Optional<String> findProperty(String name) {
        return Optional.ofNullable(profile.get(name)).filter(value -> !value.isBlank());
    }

    private static boolean hasVariable(String... names) {
        return Stream.of(names).anyMatch(name -> findVariable(name).isPresent());
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
