/** The wire format of the updates that several packages define, with which one node has another run them. */
@NullMarked
package dev.tessaline.core.update;

import org.jspecify.annotations.NullMarked;
