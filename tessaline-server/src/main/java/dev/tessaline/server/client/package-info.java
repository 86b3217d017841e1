/** The command line's blocking connections, over Jedis: to a node's client port, or to a Redis that it imports. */
@NullMarked
package dev.tessaline.server.client;

import org.jspecify.annotations.NullMarked;
