/** Linearizable reads and writes: the coordinator's quorum rule and the replica's side of it. */
@NullMarked
package dev.tessaline.core.replication;

import org.jspecify.annotations.NullMarked;
