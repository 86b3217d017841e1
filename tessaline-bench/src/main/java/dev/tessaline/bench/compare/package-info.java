/** Measures Tessaline and Cassandra in turn, with the same generator, workload, cores and phases. */
@NullMarked
package dev.tessaline.bench.compare;

import org.jspecify.annotations.NullMarked;
