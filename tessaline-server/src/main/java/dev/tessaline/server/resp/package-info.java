/**
 * The client port: a RESP2 and RESP3 server that runs on the data loops.
 *
 * <p>{@link dev.tessaline.server.resp.RespServer} accepts connections, which the package {@code connection} runs. {@code CommandTable}
 * has the handler of each command. Data commands go to the coordinator of the connection's own loop, so they never change threads.
 */
@NullMarked
package dev.tessaline.server.resp;

import org.jspecify.annotations.NullMarked;
