/**
 * Connects metrics and health in both directions: {@link dev.tessaline.server.monitoring.RecentActivity} derives a node's
 * health measures from its metrics, and {@link dev.tessaline.server.monitoring.HealthMetrics} exports its problems.
 */
@NullMarked
package dev.tessaline.server.monitoring;

import org.jspecify.annotations.NullMarked;
