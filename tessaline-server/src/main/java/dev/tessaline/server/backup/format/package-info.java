/**
 * The files of a backup. A {@code Manifest} lists a {@code Part} for each range of the ring, and a part says which records of
 * which {@code DataFile}s belong to the backup. No file changes once it is written, so later backups share data files.
 */
@NullMarked
package dev.tessaline.server.backup.format;

import org.jspecify.annotations.NullMarked;
