/** The messages between a coordinator and a replica: each {@code ReplicaRequest} is answered by a {@code Reply}. */
@NullMarked
package dev.tessaline.core.replication.protocol;

import org.jspecify.annotations.NullMarked;
