/** {@code SimulatedNode} runs the product's {@code Node} on a simulated host, and reports its changes to observers. */
@NullMarked
package dev.tessaline.simulator.node;

import org.jspecify.annotations.NullMarked;
