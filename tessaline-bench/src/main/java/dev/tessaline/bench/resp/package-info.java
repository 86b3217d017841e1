/** The load generator's driver for servers that speak the Redis protocol (RESP2). */
@NullMarked
package dev.tessaline.bench.resp;

import org.jspecify.annotations.NullMarked;
