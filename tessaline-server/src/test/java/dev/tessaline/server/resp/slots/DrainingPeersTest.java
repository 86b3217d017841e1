package dev.tessaline.server.resp.slots;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.protocol.Reply;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DrainingPeersTest {
    private final ManualSlotHints node = new ManualSlotHints(0, 3);
    private final String peerId = node.view.getMembers().get(1).id().toString();

    @Test
    void stoppingPeerIsListedWithoutSlotsUntilItsConnectionEnds() {
        node.view.announceStop(1);

        assertThat(getNodes().lines()).anyMatch(line -> line.startsWith(peerId) && line.endsWith("connected"));

        node.disconnectedPeers.add(node.getAddress(1));

        assertThat(getNodes()).doesNotContain(peerId);
    }

    @Test
    void stoppingPeerWithoutAConnectionIsListedForTheLongestDrain() {
        node.view.announceStop(1);
        node.updateMap();

        node.advanceClock(Duration.ofMillis(7500));
        assertThat(getNodes()).contains(peerId);

        node.advanceClock(Duration.ofSeconds(1));
        assertThat(getNodes()).doesNotContain(peerId);
    }

    @Test
    void deadPeerIsOmittedAtOnce() {
        node.view.markDown(1);

        assertThat(getNodes()).doesNotContain(peerId);
    }

    private String getNodes() {
        return new String(((Reply.Encoded) node.hints.getTopology().getNodes()).resp2Bytes(), UTF_8);
    }
}
