/**
 * The client port: a RESP2 and RESP3 server that runs on the data loops.
 *
 * <p>{@link dev.tessaline.server.resp.RespServer} accepts connections. For each one, a {@code ClientConnection} decodes
 * requests with {@code RequestParser}, runs them through {@code CommandTable} and writes the replies in request order.
 * Data commands go to the coordinator of the connection's own event loop, so a request never changes threads.
 * {@code OperationRunner} starts them as the budget allows and sets their deadlines.
 * {@code SlotMap} computes the slot hints for cluster clients, and {@code Redirector} decides when such a client is
 * told that its hints are outdated.
 */
@NullMarked
package dev.tessaline.server.resp;

import org.jspecify.annotations.NullMarked;
