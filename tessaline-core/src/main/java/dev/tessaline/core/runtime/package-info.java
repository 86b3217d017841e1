/** What a protocol component needs from its host: an event loop, a clock, randomness, a log and metrics. */
@NullMarked
package dev.tessaline.core.runtime;

import org.jspecify.annotations.NullMarked;
