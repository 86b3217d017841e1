package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.Description;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A clone of the owner can answer the request with which a receiver prepares its copy, and report an older purged round. */
class OutdatedPreparationTest {
    private static final int CALL_ID_BYTES = Long.BYTES;

    private final OwnershipScenario scenario = new OwnershipScenario(7);
    private final SimulatedNode owner = scenario.ownerA;
    private final SimulatedNode receiver = scenario.getSuccessor(owner);

    @Test
    void handoffStartsAgainIfTheReceiverHasAdoptedAnOlderPurgedRound() {
        scenario.cluster.watchToken(TOKEN);
        scenario.writeKey(owner);
        scenario.cluster.delete(owner.getName(), KEY);
        scenario.cluster.getLiveness().awaitTombstonesPurged();
        int valueId = scenario.writeKey(owner);
        boolean[] lowered = {false};
        scenario.network.addSendListener(packet -> {
            if (!lowered[0]
                    && packet.isReply()
                    && packet.requestType() == CopyProtocol.DESCRIBE.type()
                    && packet.source().equals(owner.getHost())
                    && packet.destination().equals(receiver.getHost())) {
                lowered[0] = lowerPurgedRounds(packet);
            }
        });

        scenario.cluster.leave(owner.getName());
        scenario.awaitVoting(receiver);

        assertThat(lowered[0]).isTrue();
        assertThat(scenario.countEvents(OwnershipEvent.HANDOFF_ABORTED)).isPositive();
        scenario.assertReadable(receiver, Map.of(KEY, valueId));
        scenario.healAndVerify();
    }

    /** Rewrites the description in {@code reply}, and returns whether it had a purged round. */
    private static boolean lowerPurgedRounds(Packet reply) {
        byte[] original = Arrays.copyOfRange(reply.payload(), CALL_ID_BYTES, reply.payload().length);
        Description description = CopyProtocol.DESCRIBE.replyDecoder().apply(new WireReader(original));
        byte[] changed = new Description(
                        description.states().stream()
                                .map(state -> new Interval<>(state.range(), lowerPurgedRound(state.value())))
                                .toList(),
                        description.head(),
                        description.cursors(),
                        description.transferring(),
                        description.unfinishedRestore(),
                        description.restoreStatus(),
                        description.reservationFenceMicros())
                .toBytes();
        assertThat(changed).hasSameSizeAs(original);
        System.arraycopy(changed, 0, reply.payload(), CALL_ID_BYTES, changed.length);
        return !Arrays.equals(changed, original);
    }

    private static CopyState lowerPurgedRound(CopyState state) {
        PurgeBounds bounds = state.bounds();
        long purgedRound = Math.max(0, bounds.purgedRound() - 1);
        return new CopyState(
                state.replica(),
                new PurgeBounds(bounds.promise(), bounds.replicatedRound(), purgedRound, bounds.partial()));
    }
}
