/**
 * Scenarios for thousands of nodes. {@code MembershipCluster} runs only gossip, liveness and the token map on each host,
 * {@code ScaleScenario} lists what is measured on it, and {@code ScaleCommand} prints the figures.
 */
@NullMarked
package dev.tessaline.simulator.scale;

import org.jspecify.annotations.NullMarked;
