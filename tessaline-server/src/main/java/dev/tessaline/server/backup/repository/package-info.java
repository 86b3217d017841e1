/**
 * The set of backups in one store. {@code Repository} adds to it and {@code Pruner} removes from it, with no lock or clock.
 */
@NullMarked
package dev.tessaline.server.backup.repository;

import org.jspecify.annotations.NullMarked;
