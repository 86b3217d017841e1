/** Assembles one node from storage, transport, the protocol core and the servers, and runs it until it must stop. */
@NullMarked
package dev.tessaline.server.process;

import org.jspecify.annotations.NullMarked;
