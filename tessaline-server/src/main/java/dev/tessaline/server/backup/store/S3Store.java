package dev.tessaline.server.backup.store;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A prefix in a bucket of an S3-compatible service. */
final class S3Store implements ObjectStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final String bucket;
    private final String prefix;
    private final S3Client client;

    S3Store(String url, Supplier<S3Access> accessSource) {
        String[] bucketAndPrefix = (url.substring(StoreLocation.S3_SCHEME.length()) + "/").split("/", 2);
        bucket = bucketAndPrefix[0];
        prefix = bucketAndPrefix[1];
        S3Access access = accessSource.get();
        // The files carry their own checksums, and many compatible services reject the SDK's optional ones.
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .defaultsMode(DefaultsMode.STANDARD)
                .region(Region.of(access.region()))
                .credentialsProvider(() -> accessSource.get().toCredentials())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        if (access.endpoint() != null) {
            builder.endpointOverride(URI.create(access.endpoint())).forcePathStyle(true);
        }
        client = builder.build();
    }

    @Override
    public void writeFile(String name, byte[] contents, int length) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(contents, 0, length), length, "application/octet-stream");
        sendRequest(
                "write",
                name,
                () -> client.putObject(request -> request.bucket(bucket).key(prefix + name), body));
    }

    @Override
    public byte @Nullable [] readFile(String name, int offset, int maxLength) throws IOException {
        String range = "bytes=%d-%d".formatted(offset, (long) offset + maxLength - 1);
        return sendRequest("read", name, () -> readRange(prefix + name, range)).orElse(null);
    }

    @Override
    public List<String> listDirectory(String directory) throws IOException {
        return sendRequest(
                "list",
                directory,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(prefix + directory)
                                .delimiter("/"))
                        .stream()
                        .flatMap(page -> Stream.concat(
                                page.contents().stream().map(S3Object::key),
                                page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                        .map(key -> key.substring(prefix.length()))
                        .filter(name -> !name.equals(directory))
                        .toList());
    }

    @Override
    public void deleteFile(String name) throws IOException {
        sendRequest(
                "delete",
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    @Override
    public void close() {
        client.close();
    }

    private Optional<byte[]> readRange(String key, String range) {
        try {
            return Optional.of(
                    client.getObject(request -> request.bucket(bucket).key(key).range(range), S3Store::readBody));
        } catch (NoSuchKeyException _) {
            return Optional.empty();
        } catch (S3Exception failure) {
            if (failure.statusCode() == RANGE_NOT_SATISFIABLE) {
                return Optional.of(new byte[0]);
            }
            throw failure;
        }
    }

    private static byte[] readBody(GetObjectResponse response, InputStream body) throws IOException {
        byte[] contents = new byte[Math.toIntExact(response.contentLength())];
        if (body.readNBytes(contents, 0, contents.length) < contents.length) {
            throw new EOFException("the reply ended before its %d bytes".formatted(contents.length));
        }
        return contents;
    }

    private <T> T sendRequest(String action, String name, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException failure) {
            throw new IOException(
                    "cannot %s s3://%s/%s%s: %s".formatted(action, bucket, prefix, name, failure.getMessage()),
                    failure);
        }
    }
}
