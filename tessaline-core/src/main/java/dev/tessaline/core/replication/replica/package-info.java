/** The replica's side of queries, stores and scans. Start at {@code Replica}. */
@NullMarked
package dev.tessaline.core.replication.replica;

import org.jspecify.annotations.NullMarked;
