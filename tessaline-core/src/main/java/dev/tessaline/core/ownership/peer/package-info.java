/** {@code RangeClient} sends the requests of the procedures, {@code RangeServer} answers them, and {@code OwnerLocator} finds the owners to ask. */
@NullMarked
package dev.tessaline.core.ownership.peer;

import org.jspecify.annotations.NullMarked;
