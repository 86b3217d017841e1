/**
 * The files with which one node's records become another's. A {@code StoreSnapshot} is a set of hard links to the tables,
 * and a copy of the live entries of the log. The receiver collects those files in its {@code StagingDirectory}, and a
 * {@code SnapshotInstaller} turns them into its tables. See journal/transfers.md.
 */
@NullMarked
package dev.tessaline.server.storage.clone;

import org.jspecify.annotations.NullMarked;
