/** Simulated storage. {@code SimulatedDisk} injects faults and opens the stores of a process. */
@NullMarked
package dev.tessaline.simulator.disk;

import org.jspecify.annotations.NullMarked;
