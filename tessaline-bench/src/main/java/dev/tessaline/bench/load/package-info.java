/**
 * Generates checked load. {@link dev.tessaline.bench.load.LoadGenerator} sends a
 * {@link dev.tessaline.bench.load.Workload} through a {@link dev.tessaline.bench.load.Driver}, gives every call and
 * reply to the history checker, and measures latency from each request's intended send time.
 */
@NullMarked
package dev.tessaline.bench.load;

import org.jspecify.annotations.NullMarked;
