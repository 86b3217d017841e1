/**
 * A node's side of {@code TESSALINE BACKUP json}. {@code BackupEndpoint} answers the requests, and runs each {@code Task} for
 * one range on a thread of its own, for as long as the command line keeps asking about it.
 */
@NullMarked
package dev.tessaline.server.backup.task;

import org.jspecify.annotations.NullMarked;
