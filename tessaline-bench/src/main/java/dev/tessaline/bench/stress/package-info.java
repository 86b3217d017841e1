/** Sends valid commands in random shapes, to find those that end a process or delay the clients of other keys. */
@NullMarked
package dev.tessaline.bench.stress;

import org.jspecify.annotations.NullMarked;
