/** Clients that send requests to the coordinators of simulated nodes, and pass every reply to the checkers. */
@NullMarked
package dev.tessaline.simulator.client;

import org.jspecify.annotations.NullMarked;
