/** {@code SimulatedCluster}, the fixture on which scenarios read as commands and expected states. */
@NullMarked
package dev.tessaline.simulator.cluster;

import org.jspecify.annotations.NullMarked;
