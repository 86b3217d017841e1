package dev.tessaline.server.storage.hot;

/**
 * Loads index cells and headers into the processor's cache. One lookup is a chain of three cache misses; in these short loops the
 * misses of many lookups overlap. Confined to one thread.
 */
public final class Prefetcher {
    private final HotIndex index;
    private final HeaderLog headers;
    private final ValueRing values;
    private final long[] addresses = new long[128];

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private long sink;

    Prefetcher(HotIndex index, HeaderLog headers, ValueRing values) {
        this.values = values;
        this.index = index;
        this.headers = headers;
    }

    /** Prefetches for the first {@code count} of {@code tokens}. */
    public void prefetchHeaders(long[] tokens, int count) {
        long head = headers.getHead();
        long sum = 0;
        for (int start = 0; start < count; start += addresses.length) {
            int length = Math.min(addresses.length, count - start);
            for (int offset = 0; offset < length; offset++) {
                sum += index.peekCells(tokens[start + offset]);
            }
            for (int offset = 0; offset < length; offset++) {
                addresses[offset] = index.findToken(tokens[start + offset], head);
            }
            for (int offset = 0; offset < length; offset++) {
                sum += headers.peekHeader(Math.max(head, addresses[offset]));
            }
        }
        sink = sum;
    }

    /** Prefetches the values of the first {@code count} of {@code tokens}, at most 128, whose headers are in the cache. */
    public void prefetchValues(long[] tokens, int count) {
        long head = headers.getHead();
        for (int offset = 0; offset < count; offset++) {
            addresses[offset] = Math.max(head, index.findToken(tokens[offset], head));
        }
        long sum = 0;
        for (int offset = 0; offset < count; offset++) {
            sum += values.peekValue(headers.getValuePosition(addresses[offset]));
        }
        sink = sum;
    }
}
