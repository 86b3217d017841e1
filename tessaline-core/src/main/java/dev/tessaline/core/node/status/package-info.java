/**
 * The results of administrative commands, as immutable values that any thread may read.
 */
@NullMarked
package dev.tessaline.core.node.status;

import org.jspecify.annotations.NullMarked;
