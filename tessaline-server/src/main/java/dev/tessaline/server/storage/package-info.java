/**
 * The durable state of a node. {@link dev.tessaline.server.storage.StorageEngine} opens a data directory and gives each
 * event loop a session. One commit thread applies all mutations in groups, and reads that need the disk run on
 * background threads. docs/storage.md describes the files.
 */
@NullMarked
package dev.tessaline.server.storage;

import org.jspecify.annotations.NullMarked;
