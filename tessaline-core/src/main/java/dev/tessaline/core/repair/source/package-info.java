/**
 * Serves the pulls of peers. Receivers drive all copying, so {@code RecordSource} keeps no state for them.
 */
@NullMarked
package dev.tessaline.core.repair.source;

import org.jspecify.annotations.NullMarked;
