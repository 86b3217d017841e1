/** The binary encoding of peer messages and persisted metadata: big-endian integers, varints and length prefixes. */
@NullMarked
package dev.tessaline.core.wire;

import org.jspecify.annotations.NullMarked;
