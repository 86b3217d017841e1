/**
 * Backups in a shared directory or an S3 bucket. Each package uses only those before it: {@code store} reads and writes
 * files, {@code format} defines them, {@code repository} keeps the set of backups consistent, {@code task} runs on a node,
 * and {@code job} drives all nodes from the command line.
 */
@NullMarked
package dev.tessaline.server.backup;

import org.jspecify.annotations.NullMarked;
