/**
 * The settings of streaming, continuous repair and tombstone purging.
 */
@NullMarked
package dev.tessaline.core.repair.settings;

import org.jspecify.annotations.NullMarked;
