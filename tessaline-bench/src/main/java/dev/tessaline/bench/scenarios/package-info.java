/**
 * Directed failures and membership changes on real processes under checked load. Each
 * {@link dev.tessaline.bench.scenarios.Scenario} states in which of its phases no request may fail, and each phase
 * reports its latency.
 */
@NullMarked
package dev.tessaline.bench.scenarios;

import org.jspecify.annotations.NullMarked;
