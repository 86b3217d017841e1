/** The command line's blocking connection to a node's client port, over Jedis. */
@NullMarked
package dev.tessaline.server.client;

import org.jspecify.annotations.NullMarked;
