/**
 * Hosts, processes and the network on which core components run. Start with {@code Simulation}: it adds hosts, a host
 * starts a process, and each event loop of the process supplies what a component's constructor needs.
 */
@NullMarked
package dev.tessaline.simulator.environment;

import org.jspecify.annotations.NullMarked;
