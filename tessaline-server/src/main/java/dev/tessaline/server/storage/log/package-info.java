/** {@code RingLog}, a circular log of checksummed frames in a file. It does not interpret the payload of a frame. */
@NullMarked
package dev.tessaline.server.storage.log;

import org.jspecify.annotations.NullMarked;
