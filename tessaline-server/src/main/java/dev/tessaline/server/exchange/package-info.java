/** Export and import of a whole cluster through the client port: as JSON Lines, or from Redis. */
@NullMarked
package dev.tessaline.server.exchange;

import org.jspecify.annotations.NullMarked;
