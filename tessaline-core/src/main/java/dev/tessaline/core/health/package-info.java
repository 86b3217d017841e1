/**
 * What one node knows about its own condition. Components add measures and checks to {@link
 * dev.tessaline.core.health.LocalHealth}, and the status poll collects a {@link dev.tessaline.core.health.HealthReport}
 * from each member.
 */
@NullMarked
package dev.tessaline.core.health;

import org.jspecify.annotations.NullMarked;
