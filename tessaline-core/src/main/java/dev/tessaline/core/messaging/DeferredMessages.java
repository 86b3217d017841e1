package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/** Copies of received messages, in the order of their arrival. Confined to one event loop. */
final class DeferredMessages {
    /** Further messages are dropped, as by any full queue of the transport. */
    static final int MAX_BYTES = 2 * Transport.MAX_MESSAGE_BYTES;

    /** Bounds the number of messages without a payload too. */
    private static final int OVERHEAD_BYTES = 128;

    private List<Entry> entries = new ArrayList<>();
    private long sizeBytes;

    record Entry(Sender sender, int type, WireReader payload) {}

    boolean isEmpty() {
        return entries.isEmpty();
    }

    Sender getFirstSender() {
        return entries.getFirst().sender;
    }

    void add(Sender sender, int type, WireReader payload) {
        int length = payload.getRemainingBytes();
        if (sizeBytes + length + OVERHEAD_BYTES <= MAX_BYTES) {
            sizeBytes += length + OVERHEAD_BYTES;
            entries.add(new Entry(sender, type, new WireReader(payload.readRaw(length))));
        }
    }

    List<Entry> removeAll() {
        List<Entry> removed = entries;
        entries = new ArrayList<>();
        sizeBytes = 0;
        return removed;
    }
}
