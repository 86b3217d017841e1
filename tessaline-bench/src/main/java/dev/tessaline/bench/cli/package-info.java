/** The {@code tessaline bench} command and its subcommands. */
@NullMarked
package dev.tessaline.bench.cli;

import org.jspecify.annotations.NullMarked;
