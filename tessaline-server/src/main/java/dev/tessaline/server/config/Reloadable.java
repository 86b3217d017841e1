package dev.tessaline.server.config;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.runtime.EventLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that is loaded from files, and again when they change. Any thread may read it; one thread at a time calls {@link
 * #reloadIfChanged}.
 */
public final class Reloadable<T extends @Nullable Object> implements Supplier<T> {
    private final String description;
    private final List<Path> files;
    private final Supplier<T> loader;
    private List<Map<String, Object>> loadedAttributes;
    private List<Map<String, Object>> lastAttributes;
    private volatile T value;
    private volatile @Nullable String failureMessage;

    /** @param loader reads {@code files}, or throws a {@link ConfigurationException} */
    public Reloadable(String description, List<Path> files, Supplier<T> loader) {
        this.description = description;
        // A pipe is read only once.
        this.files = files.stream().filter(file -> !TextFiles.isPipe(file)).toList();
        this.loader = loader;
        this.loadedAttributes = readAttributes(this.files);
        this.lastAttributes = loadedAttributes;
        this.value = loader.get();
    }

    @Override
    public T get() {
        return value;
    }

    /** Returns whether the files are invalid, so that the value is that of their earlier content. */
    public boolean isOutdated() {
        return failureMessage != null;
    }

    /** Reports invalid files. The cause is only in the log, because problems are served without authentication. */
    public Optional<Problem> findProblem(String nodeName) {
        return isOutdated()
                ? Optional.of(new Problem(
                        ProblemKind.CREDENTIAL_RELOAD_FAILING,
                        nodeName,
                        "%s cannot reload %s, so it still uses the previous ones".formatted(nodeName, description),
                        "correct the file that its log names, before the next step of a rotation or a restart"))
                : Optional.empty();
    }

    /** Loads files that have changed, unless they changed since the previous call and so may be half written. */
    public void reloadIfChanged(EventLog log) {
        List<Map<String, Object>> previousAttributes = lastAttributes;
        lastAttributes = readAttributes(files);
        if (!lastAttributes.equals(previousAttributes) || (lastAttributes.equals(loadedAttributes) && !isOutdated())) {
            return;
        }
        try {
            for (Path file : files) {
                if (TextFiles.isPipe(file)) {
                    throw new ConfigurationException(
                            "%s must stay a regular file, but is a pipe or a device".formatted(file));
                }
            }
            value = loader.get();
            loadedAttributes = lastAttributes;
            failureMessage = null;
            log.info("reloaded " + description);
        } catch (ConfigurationException failure) {
            if (!Objects.equals(failureMessage, failure.getMessage())) {
                log.warn("cannot reload %s, so the previous ones stay in use: %s"
                        .formatted(description, failure.getMessage()));
            }
            failureMessage = failure.getMessage();
        }
    }

    private static List<Map<String, Object>> readAttributes(List<Path> files) {
        return files.stream().map(Reloadable::readAttributes).toList();
    }

    /** Returns nothing for a file that is missing or inaccessible, which the loader reports. */
    private static Map<String, Object> readAttributes(Path file) {
        try {
            return Files.readAttributes(file, "fileKey,size,lastModifiedTime");
        } catch (IOException _) {
            return Map.of();
        }
    }
}
