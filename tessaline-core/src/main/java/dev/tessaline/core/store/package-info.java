/** Keys, versioned values, and the storage interfaces that the server and the simulator implement. */
@NullMarked
package dev.tessaline.core.store;

import org.jspecify.annotations.NullMarked;
