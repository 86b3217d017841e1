/**
 * What a replica does for backups and restores, apart from files. {@code BackupService} is the entry point.
 *
 * <ul>
 *   <li>{@code RangeReader} reads a range with every write that was acknowledged before, and none that is refused.
 *   <li>{@code RangeRestore} loads records with their versions into a cluster that was empty.
 *   <li>{@code KeyReplacer} writes records over the current values of a live cluster.
 * </ul>
 */
@NullMarked
package dev.tessaline.core.backup;

import org.jspecify.annotations.NullMarked;
