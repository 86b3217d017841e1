package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;

/**
 * An acknowledged write.
 *
 * @param version a quorum stores this version or a later one; writes that were combined into one store share it
 * @param keyExisted whether the query phase of a SET or DEL found a value; this test is not atomic with the write
 */
public record WriteResult(Version version, boolean keyExisted) {}
