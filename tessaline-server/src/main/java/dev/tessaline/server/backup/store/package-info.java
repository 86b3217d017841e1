/**
 * The locations that hold backups, behind {@code ObjectStore}.
 */
@NullMarked
package dev.tessaline.server.backup.store;

import org.jspecify.annotations.NullMarked;
