/**
 * Moves records between replicas outside of client requests, and erases tombstones. {@code RepairService} is the entry
 * point, and everything but its {@code PurgeFence} is confined to the control loop.
 *
 * <p>The mechanisms are {@code transfer}, {@code continuous} and {@code purge}. The first two change the local {@code copy}
 * through {@code pull}, which a peer's {@code source} serves.
 */
@NullMarked
package dev.tessaline.core.repair;

import org.jspecify.annotations.NullMarked;
