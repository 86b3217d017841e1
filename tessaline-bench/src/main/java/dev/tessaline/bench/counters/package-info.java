/** Measures conditional writes, with counters whose sum shows that each took effect once. */
@NullMarked
package dev.tessaline.bench.counters;

import org.jspecify.annotations.NullMarked;
