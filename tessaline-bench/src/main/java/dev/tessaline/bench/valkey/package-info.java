/** A Valkey Cluster for comparison. */
@NullMarked
package dev.tessaline.bench.valkey;

import org.jspecify.annotations.NullMarked;
