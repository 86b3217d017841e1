/** The wire format of the updates that several packages define, and the transactions that combine them. */
@NullMarked
package dev.tessaline.core.update;

import org.jspecify.annotations.NullMarked;
