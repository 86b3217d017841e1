/** Limits on background copying. A {@code Throttle} enforces the {@code StreamingRate}. */
@NullMarked
package dev.tessaline.core.repair.pacing;

import org.jspecify.annotations.NullMarked;
