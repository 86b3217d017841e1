package dev.tessaline.server.storage.cold;

import org.jspecify.annotations.Nullable;

/** The result of a read that needed no disk access; {@code result} is null if the key has no record. */
public record Lookup<T>(@Nullable T result) {}
