/**
 * Decides whether a node should get clients, and whether a rolling restart may go on to the next node. Start at {@link
 * dev.tessaline.core.readiness.Readiness}. No safety property depends on this package.
 */
@NullMarked
package dev.tessaline.core.readiness;

import org.jspecify.annotations.NullMarked;
