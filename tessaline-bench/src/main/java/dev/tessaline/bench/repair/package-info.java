/** Measures on real processes how fast a node catches up after an outage, and how fast ranges move. */
@NullMarked
package dev.tessaline.bench.repair;

import org.jspecify.annotations.NullMarked;
