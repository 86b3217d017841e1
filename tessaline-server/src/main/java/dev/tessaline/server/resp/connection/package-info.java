/**
 * The path of a command from a client's socket to the coordinator and back, all on one data loop.
 *
 * <p>A {@link dev.tessaline.server.resp.connection.ClientConnection} parses each command into a pooled {@code Request},
 * passes it to its handler and writes the replies in order. A command on data is defined by a {@code KeyCommand}. {@code
 * CommandExecutor} turns it into a {@code KeyOperation} for each key, which {@code CommandAdmission} starts once it has
 * room.
 */
@NullMarked
package dev.tessaline.server.resp.connection;

import org.jspecify.annotations.NullMarked;
