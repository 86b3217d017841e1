package dev.tessaline.server.storage;

import org.jspecify.annotations.Nullable;

/** The result of a read that needed no disk access; {@code result} is null if the key has no record. */
record Lookup<T>(@Nullable T result) {}
