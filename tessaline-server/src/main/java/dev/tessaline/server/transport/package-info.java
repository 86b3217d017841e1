/**
 * Netty adapters for the core's event loops and peer transport. {@code EventLoops} owns the threads and
 * {@code PeerNetwork} the sockets. {@code Handshake}, {@code FrameCodec} and {@code DatagramCodec} document the wire
 * formats.
 */
@NullMarked
package dev.tessaline.server.transport;

import org.jspecify.annotations.NullMarked;
