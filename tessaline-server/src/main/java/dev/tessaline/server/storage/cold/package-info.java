/**
 * The records that have left the log. {@code ColdStore} keeps them in RocksDB, and {@code ColdReader} reads single ones
 * through the {@code RecordCache}.
 */
@NullMarked
package dev.tessaline.server.storage.cold;

import org.jspecify.annotations.NullMarked;
