/**
 * Measures backups and restores under checked load.
 */
@NullMarked
package dev.tessaline.bench.backup;

import org.jspecify.annotations.NullMarked;
