/** Runs Apache Cassandra on this machine and connects the load generator to it, as the opponent in comparisons. */
@NullMarked
package dev.tessaline.bench.cassandra;

import org.jspecify.annotations.NullMarked;
