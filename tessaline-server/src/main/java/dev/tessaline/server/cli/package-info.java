/**
 * The {@code tessaline} command: one class per subcommand. Results go to standard output; progress and errors go to
 * standard error. The exit code is 0 on success, 1 on failure and 2 for an invalid argument or setting.
 */
@NullMarked
package dev.tessaline.server.cli;

import org.jspecify.annotations.NullMarked;
