/** {@code bench cold-data}: the fleet workload among cold data that is several times larger than each node's memory. */
@NullMarked
package dev.tessaline.bench.colddata;

import org.jspecify.annotations.NullMarked;
