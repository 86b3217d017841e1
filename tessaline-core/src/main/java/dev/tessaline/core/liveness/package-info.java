/**
 * Failure detection, and {@code MembershipService}, which combines it with gossip into a node's view of the cluster.
 *
 * <p>Each node sends heartbeats to six observers ({@code ObserverRing}). An observer that misses them gossips an
 * accusation ({@code SubjectMonitor}), and every node derives the same verdicts from the accusations
 * ({@code VerdictEvaluator}). Verdicts steer routing and never move data.
 */
@NullMarked
package dev.tessaline.core.liveness;

import org.jspecify.annotations.NullMarked;
