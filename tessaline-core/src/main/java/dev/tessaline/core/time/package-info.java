/**
 * Cluster time, which versions, expiry and the limit on event times use in place of a node's wall clock. {@link
 * dev.tessaline.core.time.ClusterClock} reads it, {@link dev.tessaline.core.time.ClusterTimeService} maintains it, and {@link
 * dev.tessaline.core.time.TimeEstimate} has the rule that tolerates wrong clocks in one rack.
 */
@NullMarked
package dev.tessaline.core.time;

import org.jspecify.annotations.NullMarked;
