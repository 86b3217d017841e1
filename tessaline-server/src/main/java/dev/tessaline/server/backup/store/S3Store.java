package dev.tessaline.server.backup.store;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A prefix in a bucket of an S3-compatible service. */
final class S3Store implements ObjectStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;
    /** With these delays, a request outlasts an outage of 10 s or more. */
    private static final int MAX_ATTEMPT_COUNT = 11;

    private static final BackoffStrategy BACKOFF =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(4));

    private static final Duration MIN_UPLOAD_TIMEOUT = Duration.ofSeconds(15);

    /** A socket has no write timeout, so an upload is repeated if it is slower than this. */
    private static final int MIN_UPLOAD_BYTES_PER_SECOND = 500_000;

    /** These bound all attempts of a request together, which at a frozen server would take over five minutes. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(35);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

    private final String bucket;
    private final String prefix;
    private final S3Client client;

    /** MD5 costs far more CPU than CRC32, so it is used only with a service that has rejected the latter. */
    private volatile boolean usingMd5;

    S3Store(String url, Supplier<S3Access> accessSource) {
        String[] bucketAndPrefix = (url.substring(StoreLocation.S3_SCHEME.length()) + "/").split("/", 2);
        bucket = bucketAndPrefix[0];
        prefix = bucketAndPrefix[1];
        S3Access access = accessSource.get();
        // Many compatible services reject the SDK's trailing checksums, so writeFile sends its own in a header.
        client = S3Client.builder()
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings -> settings.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .apiCallTimeout(REQUEST_TIMEOUT)
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .backoffStrategy(BACKOFF)
                                .throttlingBackoffStrategy(BACKOFF)
                                .circuitBreakerEnabled(false)
                                // That is how a listing fails if its reply breaks off.
                                .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                                .build()))
                .endpointOverride(URI.create(access.endpoint()))
                .forcePathStyle(!access.virtualHosted())
                .fipsEnabled(false)
                .dualstackEnabled(false)
                .region(Region.of(access.region()))
                .credentialsProvider(() -> accessSource.get().toCredentials())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .build();
    }

    @Override
    public void writeFile(String name, byte[] contents, int length) throws IOException {
        sendRequest("write", name, () -> {
            boolean md5 = usingMd5;
            try {
                return putObject(name, contents, length, md5);
            } catch (S3Exception failure) {
                if (md5
                        || (failure.statusCode() != HttpURLConnection.HTTP_BAD_REQUEST
                                && failure.statusCode() != HttpURLConnection.HTTP_NOT_IMPLEMENTED)) {
                    throw failure;
                }
                usingMd5 = true;
                return putObject(name, contents, length, true);
            }
        });
    }

    @Override
    public byte @Nullable [] readFile(String name, int offset, int maxLength) throws IOException {
        String range = "bytes=%d-%d".formatted(offset, (long) offset + maxLength - 1);
        return sendRequest("read", name, () -> readRange(prefix + name, range)).orElse(null);
    }

    @Override
    public Map<String, Long> listSizes(String directory) throws IOException {
        return sendRequest(
                "list",
                directory,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(prefix + directory)
                                .delimiter("/"))
                        .stream()
                        .flatMap(page -> Stream.concat(
                                page.contents().stream().map(file -> Map.entry(file.key(), file.size())),
                                page.commonPrefixes().stream().map(child -> Map.entry(child.prefix(), 0L))))
                        .filter(entry -> !entry.getKey().equals(prefix + directory))
                        .collect(Collectors.toMap(
                                entry -> entry.getKey().substring(prefix.length()),
                                Map.Entry::getValue,
                                Math::max,
                                TreeMap::new)));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        sendRequest(
                "delete",
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    @Override
    public Optional<String> findAgeLimit() throws IOException {
        return sendRequest("list", "", () -> LifecycleRules.findAgeLimit(client, bucket, prefix));
    }

    @Override
    public void close() {
        client.close();
    }

    /** A bucket with Object Lock refuses an upload without a checksum. */
    private PutObjectResponse putObject(String name, byte[] contents, int length, boolean md5) {
        SdkChecksum checksum =
                SdkChecksum.forAlgorithm(md5 ? DefaultChecksumAlgorithm.MD5 : DefaultChecksumAlgorithm.CRC32);
        checksum.update(contents, 0, length);
        String encodedChecksum = Base64.getEncoder().encodeToString(checksum.getChecksumBytes());
        Duration attemptTimeout = MIN_UPLOAD_TIMEOUT.plusSeconds(length / MIN_UPLOAD_BYTES_PER_SECOND);
        PutObjectRequest.Builder request = PutObjectRequest.builder()
                .bucket(bucket)
                .key(prefix + name)
                .overrideConfiguration(settings -> settings.apiCallAttemptTimeout(attemptTimeout)
                        .apiCallTimeout(attemptTimeout.plus(MIN_UPLOAD_TIMEOUT)));
        return client.putObject(
                (md5 ? request.contentMD5(encodedChecksum) : request.checksumCRC32(encodedChecksum)).build(),
                RequestBody.fromContentProvider(
                        () -> new ByteArrayInputStream(contents, 0, length), length, "application/octet-stream"));
    }

    private Optional<byte[]> readRange(String key, String range) {
        try {
            return Optional.of(client.getObject(
                    request -> request.bucket(bucket)
                            .key(key)
                            .range(range)
                            .overrideConfiguration(settings -> settings.apiCallTimeout(READ_TIMEOUT)),
                    S3Store::readBody));
        } catch (NoSuchKeyException _) {
            return Optional.empty();
        } catch (S3Exception failure) {
            if (failure.statusCode() == RANGE_NOT_SATISFIABLE) {
                return Optional.of(new byte[0]);
            }
            throw failure;
        }
    }

    /** The SDK does not repeat a request after an {@link IOException} of this method. */
    private static byte[] readBody(GetObjectResponse response, InputStream body) {
        byte[] contents = new byte[Math.toIntExact(response.contentLength())];
        try {
            new DataInputStream(body).readFully(contents);
        } catch (IOException failure) {
            throw RetryableException.create(
                    "the reply broke off before its %d bytes: %s".formatted(contents.length, failure), failure);
        }
        return contents;
    }

    private <T> T sendRequest(String action, String name, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (InvalidObjectStateException _) {
            throw new ArchivedFileException(name);
        } catch (SdkException | UncheckedIOException failure) {
            throw new IOException(
                    "cannot %s s3://%s/%s%s: %s".formatted(action, bucket, prefix, name, failure.getMessage()),
                    failure);
        }
    }
}
