/** The messages between a coordinator and a replica: a {@code ReplicaRequest} is answered by a {@code ReplyMessage}. */
@NullMarked
package dev.tessaline.core.replication.protocol;

import org.jspecify.annotations.NullMarked;
