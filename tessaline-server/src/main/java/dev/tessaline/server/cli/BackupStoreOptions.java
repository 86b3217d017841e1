package dev.tessaline.server.cli;

import dev.tessaline.server.backup.store.S3AccessProvider;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.config.ConfigurationException;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how to reach a backup location. */
final class BackupStoreOptions {
    static final String LABEL = "DIRECTORY_OR_S3_URL";
    static final String DESCRIPTION = "A directory that all nodes share, or s3://BUCKET/PREFIX.";

    private static final Pattern S3_URL = Pattern.compile("(s3://[A-Za-z0-9][A-Za-z0-9._-]+(/[^/]+)*)/?");

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description =
                    "An S3-compatible service. Default: AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, the AWS profile, or else Amazon S3.")
    private @Nullable String endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "NAME",
            description =
                    "The region of the bucket. Default: AWS_REGION, AWS_DEFAULT_REGION, the AWS profile, or else us-east-1.")
    private @Nullable String region;

    /** Returns a source of the location {@code text}, with current credentials. An invalid URL may hold one, so it is not quoted. */
    Supplier<StoreLocation> parseLocation(String text) {
        if (!text.isBlank() && !text.matches("[A-Za-z][A-Za-z0-9+]*:/.*")) {
            var location =
                    new StoreLocation(Path.of(text).toAbsolutePath().normalize().toString(), null);
            return () -> location;
        }
        Matcher url = S3_URL.matcher(text);
        if (!url.matches()) {
            throw new ConfigurationException(
                    "a backup location must be a directory or s3://BUCKET/PREFIX, without credentials; name an S3-compatible service with --s3-endpoint");
        }
        var provider = new S3AccessProvider(endpoint, region);
        String bucketUrl = url.group(1);
        return () -> new StoreLocation(bucketUrl, provider.getAccess());
    }
}
