package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.NodeAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Of six nodes, only {@code observer} has a connection to the one that fails. */
class CrashDetectorTest {
    private final ManualSlotHints observer = new ManualSlotHints(0, 6);
    private final ManualSlotHints other = new ManualSlotHints(4, 6);
    private final NodeAddress failed = observer.getAddress(1);

    @Test
    void loadingTheMapConnectsToNoPeer() {
        observer.hints.getTopology().getSlots();
        observer.runTimers();

        assertThat(observer.probedPeers).isEmpty();
        assertThat(observer.sentMessages).isEmpty();
    }

    @Test
    void everyMapOmitsACrashedNodeAfterOneProbePerNode() {
        other.refusingPeers.add(failed);
        reportRefusal();

        assertThat(observer.sentMessages.stream().map(Map.Entry::getKey))
                .containsExactlyElementsOf(List.of(1, 2, 3, 4, 5).stream()
                        .map(observer::getAddress)
                        .toList());
        assertThat(other.probedPeers).containsExactly(failed);
        assertThat(listMappedNodes(other)).doesNotContain(failed);

        observer.runTimers();
        other.runTimers();
        assertThat(observer.sentMessages).hasSize(5);
        assertThat(other.sentMessages).isEmpty();
    }

    @Test
    void refusalOnOneLinkChangesNoOtherMap() {
        reportRefusal();

        assertThat(listMappedNodes(other)).contains(failed);
    }

    @Test
    void lostConnectionToARunningPeerIsNotReported() {
        observer.disconnectedPeers.add(failed);
        observer.runTimers();

        assertThat(observer.probedPeers).containsExactly(failed);
        assertThat(observer.sentMessages).isEmpty();
    }

    private void reportRefusal() {
        observer.refusingPeers.add(failed);
        observer.disconnectedPeers.add(failed);
        observer.runTimers();
        observer.sentMessages.stream()
                .filter(entry -> entry.getKey().equals(other.address))
                .forEach(entry -> other.receiveMessage(observer, entry.getValue()));
    }

    private static List<NodeAddress> listMappedNodes(ManualSlotHints node) {
        node.updateMap();
        return node.hints.findView().map().getRuns().stream()
                .map(run -> run.node().address())
                .toList();
    }
}
