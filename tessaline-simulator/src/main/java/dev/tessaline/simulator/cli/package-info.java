/** The {@code tessaline simulate} command. */
@NullMarked
package dev.tessaline.simulator.cli;

import org.jspecify.annotations.NullMarked;
