/**
 * The wire messages of streaming and repair ({@code CopyProtocol}) and of tombstone purging ({@code PurgeProtocol}), with the values and hashes that they carry.
 */
@NullMarked
package dev.tessaline.core.repair.protocol;

import org.jspecify.annotations.NullMarked;
