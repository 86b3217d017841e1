package dev.tessaline.server.backup.store;

import java.net.HttpURLConnection;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleExpiration;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.TransitionStorageClass;

/** Finds out whether a bucket deletes or archives files by their age. */
final class LifecycleRules {
    private static final Set<TransitionStorageClass> ARCHIVE_CLASSES =
            Set.of(TransitionStorageClass.GLACIER, TransitionStorageClass.DEEP_ARCHIVE);

    private LifecycleRules() {}

    /** See {@link ObjectStore#findAgeLimit}. */
    static Optional<String> findAgeLimit(S3Client client, String bucket, String prefix) {
        try {
            return client.getBucketLifecycleConfiguration(request -> request.bucket(bucket)).rules().stream()
                    .filter(rule -> appliesTo(rule, prefix) && removesFiles(rule))
                    .findFirst()
                    .map(rule -> "the lifecycle rule '%s' deletes or archives files".formatted(rule.id()));
        } catch (S3Exception failure) {
            if (failure.statusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
                return Optional.empty();
            }
            // The rules are not readable for this identity, or in this service. A file still shows its expiry.
            return client
                    .listObjectsV2(request ->
                            request.bucket(bucket).prefix(prefix + "data/").maxKeys(1))
                    .contents()
                    .stream()
                    .filter(file ->
                            client.headObject(request -> request.bucket(bucket).key(file.key()))
                                            .expiration()
                                    != null)
                    .findFirst()
                    .map(_ -> "a lifecycle rule deletes files");
        }
    }

    /** Backup files have no tags. */
    @SuppressWarnings(
            "deprecation") // Services still return the older form of a rule, which has a prefix and no filter.
    private static boolean appliesTo(LifecycleRule rule, String prefix) {
        LifecycleRuleFilter filter = rule.filter();
        String rulePrefix = Objects.requireNonNullElse(
                filter == null
                        ? rule.prefix()
                        : filter.and() == null ? filter.prefix() : filter.and().prefix(),
                "");
        boolean needsTag = filter != null
                && (filter.tag() != null
                        || (filter.and() != null && !filter.and().tags().isEmpty()));
        return rule.status() == ExpirationStatus.ENABLED
                && !needsTag
                && (prefix.startsWith(rulePrefix) || rulePrefix.startsWith(prefix));
    }

    private static boolean removesFiles(LifecycleRule rule) {
        LifecycleExpiration expiration = rule.expiration();
        return (expiration != null && (expiration.days() != null || expiration.date() != null))
                || rule.transitions().stream()
                        .anyMatch(transition -> ARCHIVE_CLASSES.contains(transition.storageClass()));
    }
}
