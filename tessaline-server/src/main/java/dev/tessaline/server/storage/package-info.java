/**
 * The durable state of a node. {@link dev.tessaline.server.storage.StorageEngine} opens a data directory and gives each
 * event loop a session.
 *
 * <p>The commit thread appends groups of mutations to a circular log, which may be larger than memory, and
 * indexes them ({@code HotStore}). Before the log wraps, the checkpoint thread copies the records that nobody has
 * overwritten to RocksDB ({@code ColdStore}). Reads that need the disk run on background threads. docs/storage.md
 * describes the files.
 */
@NullMarked
package dev.tessaline.server.storage;

import org.jspecify.annotations.NullMarked;
