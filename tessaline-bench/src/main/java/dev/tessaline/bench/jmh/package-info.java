/** JMH microbenchmarks and the command that runs them. */
@NullMarked
package dev.tessaline.bench.jmh;

import org.jspecify.annotations.NullMarked;
