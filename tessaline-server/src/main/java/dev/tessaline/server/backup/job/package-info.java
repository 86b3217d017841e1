/**
 * Drives a backup or restore from the command line. {@code BackupJob} lists the steps of each command, and {@code
 * PhaseRunner} hands the ranges of a step to the nodes until all are done. Records never pass through this process.
 */
@NullMarked
package dev.tessaline.server.backup.job;

import org.jspecify.annotations.NullMarked;
