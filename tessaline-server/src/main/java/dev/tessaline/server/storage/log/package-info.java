/**
 * {@code RingLog}, a circular log of checksummed frames that is both in a file and in memory. It does not interpret the payload of a frame.
 */
@NullMarked
package dev.tessaline.server.storage.log;

import org.jspecify.annotations.NullMarked;
