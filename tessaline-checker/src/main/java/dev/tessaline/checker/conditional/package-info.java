/**
 * Checks that the history of one key with conditional commands is linearizable.
 *
 * <p>Clients record their calls in a {@link dev.tessaline.checker.conditional.KeyHistory}. Its check searches for an
 * order of the calls, and then replays that order on the sequential specification.
 */
@NullMarked
package dev.tessaline.checker.conditional;

import org.jspecify.annotations.NullMarked;
