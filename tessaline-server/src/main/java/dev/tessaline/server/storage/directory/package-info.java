/**
 * The files of a node, whatever they contain: the layout, version and lock of the {@code DataDirectory},
 * the {@code DirectoryMarker} that exposes lost writes, the {@code DiskProof} that a directory is current,
 * and file operations that survive a power loss.
 */
@NullMarked
package dev.tessaline.server.storage.directory;

import org.jspecify.annotations.NullMarked;
