/** Virtual time: the {@code Scheduler} that orders every event of a simulation, and event loops that run on it. */
@NullMarked
package dev.tessaline.simulator.time;

import org.jspecify.annotations.NullMarked;
