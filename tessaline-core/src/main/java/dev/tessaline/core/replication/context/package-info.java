/** The settings, fences and counters that the request path shares with the rest of a node. */
@NullMarked
package dev.tessaline.core.replication.context;

import org.jspecify.annotations.NullMarked;
