package dev.tessaline.server.resp.connection;

import org.jspecify.annotations.Nullable;

/**
 * Reuses the last {@link Request} that was released. Most are released as soon as they are parsed, so that one is still in the
 * processor's cache. Confined to one data loop.
 */
final class RequestPool {
    /** A request is replaced before the collector promotes it, after which each store of a reference would need a fence. */
    private static final int MAX_USE_COUNT = 256;

    private @Nullable Request spare;
    private int useCount;

    Request acquire() {
        Request request = spare;
        spare = null;
        return request == null || ++useCount % MAX_USE_COUNT == 0 ? new Request() : request;
    }

    void release(Request request) {
        spare = request;
    }
}
