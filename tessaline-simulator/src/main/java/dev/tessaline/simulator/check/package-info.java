/**
 * The checkers. {@code Check} names what each one guards. Safety checkers watch every disk and range state of a
 * cluster, and throw {@code CheckFailure} at the event that makes a wrong answer possible, which is usually long before
 * a client would see one. They restate the quorum rule, so that a mistake in the product's does not hide itself.
 */
@NullMarked
package dev.tessaline.simulator.check;

import org.jspecify.annotations.NullMarked;
