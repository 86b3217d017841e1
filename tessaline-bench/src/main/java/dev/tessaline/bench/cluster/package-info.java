/**
 * Runs a cluster of real node processes on this machine. {@link dev.tessaline.bench.cluster.LocalCluster} uses only
 * what an operator has: {@code bin/tessaline}, signals, data directories and the HTTP endpoints.
 */
@NullMarked
package dev.tessaline.bench.cluster;

import org.jspecify.annotations.NullMarked;
