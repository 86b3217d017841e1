package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;

/**
 * An acknowledged write.
 *
 * @param version a quorum stores this version or a later one; writes that were combined into one store share it
 * @param keyExisted whether a DEL removed a value. Below feature level 5, that test is not atomic with the write.
 */
public record WriteResult(Version version, boolean keyExisted) {}
