/**
 * {@code HotStore}, the records in the log. Memory holds the key and version of every entry ({@code HeaderLog}), their index
 * ({@code HotIndex}), and as many values as fit ({@code ValueRing}). Other values are read from the file.
 */
@NullMarked
package dev.tessaline.server.storage.hot;

import org.jspecify.annotations.NullMarked;
