/**
 * The two tiers of records. {@code RecordDatabase} reads from the {@code HotStore}, which indexes the log, and then
 * from the {@code ColdStore} in RocksDB. A {@code Checkpoint} moves records from the first to the second.
 */
@NullMarked
package dev.tessaline.server.storage.records;

import org.jspecify.annotations.NullMarked;
