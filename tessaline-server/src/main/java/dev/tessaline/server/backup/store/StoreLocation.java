package dev.tessaline.server.backup.store;

import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where backups are kept.
 *
 * @param url {@code s3://BUCKET/PREFIX} if {@code s3} is given, and otherwise an absolute path
 */
public record StoreLocation(String url, @Nullable S3Access s3) {
    public static final String S3_SCHEME = "s3://";

    /** Opens the location that {@code source} returns. It is asked again for each S3 request, because credentials expire. */
    public static ObjectStore openStore(Supplier<StoreLocation> source) {
        StoreLocation location = source.get();
        return location.s3 == null
                ? new DirectoryStore(Path.of(location.url))
                : new S3Store(location.url, () -> Objects.requireNonNull(source.get().s3));
    }
}
