/** Bounded records of client traffic for an administrator: the slow log, and counts of the most requested keys. */
@NullMarked
package dev.tessaline.server.resp.diagnostics;

import org.jspecify.annotations.NullMarked;
