package dev.tessaline.server.resp.connection;

import dev.tessaline.server.resp.protocol.RequestParser;

/** What a connection needs of the table of commands. */
public interface CommandDispatcher extends RequestParser.KeyLayouts {
    /** Refuses {@code request}, or passes it to the handler of its command. */
    void execute(Request request);
}
