package dev.tessaline.simulator.scale;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A node of a conventional design that Tessaline is compared with. Each node convicts on its own evidence. */
final class BaselineNode {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
    private static final int OBSERVER_COUNT = 6;
    private static final int REQUEST_TYPE = 16;
    private static final int UPDATE_TYPE = 17;
    private static final int GENERATION = 1;

    private final Design design;
    private final List<SimulatedHost> hosts;
    private final int localIndex;
    private final SimulatedLoop loop;
    private final long[] heartbeatVersions;
    private final Map<Integer, PlainPhiDetector> detectors = new HashMap<>();
    private Consumer<SimulatedHost> verdictListener = _ -> {};

    /** How heartbeats travel. */
    enum Design {
        /** Heartbeats are gossip state: each round sends a random peer one digest entry per node. */
        FLAT_DIGEST,
        /** Heartbeats go directly to six observers. */
        DIRECT_HEARTBEATS
    }

    BaselineNode(Design design, List<SimulatedHost> hosts, int localIndex) {
        SimulatedProcess process = hosts.get(localIndex).startProcess(0);
        process.getLocalProcess().setIdentity(1, new NodeId(localIndex), GENERATION);
        this.design = design;
        this.hosts = hosts;
        this.localIndex = localIndex;
        this.loop = process.getControlLoop();
        this.heartbeatVersions = new long[hosts.size()];
        loop.dispatcher().register(UPDATE_TYPE, (_, payload) -> mergeEntries(payload));
        loop.dispatcher().register(REQUEST_TYPE, (sender, payload) -> {
            long[] peerVersions = mergeEntries(payload);
            sender.reply(new Entries(UPDATE_TYPE, index -> heartbeatVersions[index] > peerVersions[index]));
        });
        Duration phase = Duration.ofNanos(loop.environment().random().nextLong(ROUND_INTERVAL.toNanos()));
        loop.eventLoop().schedule(phase, () -> loop.eventLoop().scheduleRepeatedly(ROUND_INTERVAL, this::runRound));
    }

    void setVerdictListener(Consumer<SimulatedHost> listener) {
        verdictListener = listener;
    }

    /** Returns whether this node watches the node with {@code index} and regards it as UP. */
    boolean isWatchedAndUp(int index) {
        PlainPhiDetector detector = detectors.get(index);
        return detector != null && !detector.isDown();
    }

    long getHeartbeatVersion(int index) {
        return heartbeatVersions[index];
    }

    private void runRound() {
        heartbeatVersions[localIndex]++;
        if (design == Design.FLAT_DIGEST) {
            send(
                    Lane.CONTROL,
                    loop.environment().random().nextInt(1, hosts.size()),
                    new Entries(REQUEST_TYPE, _ -> true));
        } else {
            for (int distance = 1; distance <= OBSERVER_COUNT; distance++) {
                send(Lane.DATAGRAM, distance, new Entries(UPDATE_TYPE, index -> index == localIndex));
            }
        }
        detectors.forEach((index, detector) -> {
            if (detector.evaluateSilence(getTimeSeconds())) {
                verdictListener.accept(hosts.get(index));
            }
        });
    }

    private void send(Lane lane, int distance, Message message) {
        loop.transport()
                .send(lane, hosts.get((localIndex + distance) % hosts.size()).getAddress(), message);
    }

    private long[] mergeEntries(WireReader reader) {
        long[] peerVersions = new long[hosts.size()];
        while (reader.getRemainingBytes() > 0) {
            int index = (int) reader.readLong();
            reader.readVarLong();
            peerVersions[index] = reader.readVarLong();
            if (peerVersions[index] > heartbeatVersions[index]) {
                heartbeatVersions[index] = peerVersions[index];
                detectors.computeIfAbsent(index, _ -> new PlainPhiDetector()).recordHeartbeat(getTimeSeconds());
            }
        }
        return peerVersions;
    }

    private double getTimeSeconds() {
        return loop.environment().clock().getTimeNanos() / 1e9;
    }

    /** The selected entries, each {@code nodeId:8 generation:varint version:varint}. */
    private final class Entries implements Message {
        private final int type;
        private final IntPredicate isSelected;

        Entries(int type, IntPredicate isSelected) {
            this.type = type;
            this.isSelected = isSelected;
        }

        @Override
        public int getType() {
            return type;
        }

        @Override
        public void encode(WireWriter writer) {
            IntStream.range(0, heartbeatVersions.length).filter(isSelected).forEach(index -> {
                writer.writeLong(index);
                writer.writeVarLong(GENERATION);
                writer.writeVarLong(heartbeatVersions[index]);
            });
        }
    }
}
