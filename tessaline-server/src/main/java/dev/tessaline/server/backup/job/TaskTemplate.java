package dev.tessaline.server.backup.job;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.backup.task.Task;
import java.security.SecureRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the tasks of one phase have in common. */
record TaskTemplate(
        Task.Kind kind,
        Supplier<StoreLocation> location,
        Manifest manifest,
        String pattern,
        KeyReplacer.@Nullable Selection selection) {
    private static final SecureRandom ID_SOURCE = new SecureRandom();

    TaskTemplate(Task.Kind kind, Supplier<StoreLocation> location, Manifest manifest) {
        this(kind, location, manifest, "*", null);
    }

    Task createTask(TokenRange range) {
        return new Task(
                ID_SOURCE.nextLong(),
                kind,
                location.get(),
                manifest.id(),
                range,
                manifest.findParts(range),
                pattern,
                selection);
    }
}
