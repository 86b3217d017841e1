/**
 * Replaces a member that stays unreachable. {@code HealingPolicy} says when, {@code ConsentServer} decides at the
 * witnesses, and {@code HealingInitiator} changes the token map. The ownership protocol then moves the data, and
 * {@code StandbyRemover} finally removes the member.
 */
@NullMarked
package dev.tessaline.core.healing;

import org.jspecify.annotations.NullMarked;
