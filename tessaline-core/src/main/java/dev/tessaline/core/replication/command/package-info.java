/**
 * The conditional commands of clients, as pure functions of a key's state. Results and error messages are those of
 * Redis 7.
 */
@NullMarked
package dev.tessaline.core.replication.command;

import org.jspecify.annotations.NullMarked;
