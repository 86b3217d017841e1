/** The memory of the storage engine: its division, its native allocation, and the hashes that address its tables. */
@NullMarked
package dev.tessaline.server.storage.memory;

import org.jspecify.annotations.NullMarked;
