package dev.tessaline.simulator.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Drops, delays or holds the matching packets that are sent while it is active. */
public final class NetworkRule {
    private final SimulatedNetwork network;
    private final Predicate<Packet> filter;
    private final BiConsumer<NetworkRule, Runnable> deliveryHandler;
    private final List<Runnable> heldDeliveries = new ArrayList<>();
    private long matchCount;

    NetworkRule(SimulatedNetwork network, Predicate<Packet> filter, BiConsumer<NetworkRule, Runnable> deliveryHandler) {
        this.network = network;
        this.filter = filter;
        this.deliveryHandler = deliveryHandler;
    }

    /** Returns the number of packets dropped or held so far. */
    public long getMatchCount() {
        return matchCount;
    }

    /** Lets new packets pass. Held packets stay held until {@link #release}. */
    public void remove() {
        network.removeRule(this);
    }

    /** Removes this rule and delivers the packets that it holds. */
    public void release() {
        remove();
        deliverCopies();
        heldDeliveries.clear();
    }

    /** Delivers the held packets and keeps them, so that they can be delivered again as duplicates. */
    public void deliverCopies() {
        heldDeliveries.forEach(network::scheduleDelivery);
    }

    boolean interceptPacket(Packet packet, Runnable delivery) {
        if (!filter.test(packet)) {
            return false;
        }
        matchCount++;
        deliveryHandler.accept(this, delivery);
        return true;
    }

    void holdDelivery(Runnable delivery) {
        heldDeliveries.add(delivery);
    }
}
