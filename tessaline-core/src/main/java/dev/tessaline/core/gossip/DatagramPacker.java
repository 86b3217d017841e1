package dev.tessaline.core.gossip;

import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Splits a list into runs that each fit one datagram. */
final class DatagramPacker {
    /** The payload that remains after a message's list length and one small field. */
    static final int CAPACITY_BYTES = Transport.MAX_DATAGRAM_PAYLOAD_BYTES - 8;

    private DatagramPacker() {}

    /** Returns up to {@code maxRunCount} consecutive runs of at most {@code capacityBytes}; the rest is left out. */
    static <T extends Encodable> List<List<T>> pack(Iterator<T> items, int capacityBytes, int maxRunCount) {
        List<List<T>> runs = new ArrayList<>();
        WireWriter writer = new WireWriter();
        int remainingBytes = 0;
        while (items.hasNext()) {
            T item = items.next();
            writer.truncate(0);
            item.encode(writer);
            if (writer.size() > remainingBytes) {
                if (runs.size() == maxRunCount) {
                    break;
                }
                runs.add(new ArrayList<>());
                remainingBytes = capacityBytes;
            }
            runs.getLast().add(item);
            remainingBytes -= writer.size();
        }
        return runs;
    }
}
