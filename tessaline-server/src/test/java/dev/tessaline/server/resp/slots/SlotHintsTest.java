package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.transport.PeerReachability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotHintsTest {
    private final Observer first = new Observer(0);
    private final Observer second = new Observer(1);

    @Test
    void nodesThatDisagreeAboutAThirdDoNotRedirectToEachOther() {
        first.updateMap(0);
        second.updateMap(12);

        assertThat(countSlots(slot -> first.getMappedNode(slot).equals(second.address)
                        && second.getMappedNode(slot).equals(first.address)))
                .isPositive();
        assertThat(countSlots(slot -> first.hints.isSettledTarget(slot, second.address)
                        && second.hints.isSettledTarget(slot, first.address)))
                .isZero();
    }

    @Test
    void redirectsToTheNewNodeOfASlotOnceTheMapHasSettled() {
        first.updateMap(0);
        first.runTimers();

        assertThat(countSlots(slot -> first.hints.isSettledTarget(slot, second.address)))
                .isEqualTo(KeyTokens.SLOT_COUNT / 2);
    }

    private static long countSlots(IntPredicate filter) {
        return IntStream.range(0, KeyTokens.SLOT_COUNT).filter(filter).count();
    }

    /** One of three nodes, with its own view, a settled first map, and timers that the test runs. */
    private static final class Observer implements EventLoop, PeerReachability {
        final TestClusterView view = new TestClusterView(3);
        final List<Runnable> timers = new ArrayList<>();
        final NodeAddress address;
        final SlotHints hints;

        Observer(int index) {
            address = view.getMembers().get(index).address();
            hints = new SlotHints(
                    this, view, view, this, view.getMembers().get(index).id(), () -> true);
            updateMap(SlotReport.FULL_SHARE);
            runTimers();
        }

        void updateMap(int thirdNodeShare) {
            view.setSlotReport(2, new SlotReport(thirdNodeShare, List.of()));
            hints.loadTopology(_ -> {});
        }

        NodeAddress getMappedNode(int slot) {
            return hints.findHistory().getAddress(slot);
        }

        void runTimers() {
            List<Runnable> dueTimers = List.copyOf(timers);
            timers.clear();
            dueTimers.forEach(Runnable::run);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }

        @Override
        public Set<NodeAddress> getDisconnectedPeers() {
            return Set.of();
        }

        @Override
        public void recordReachable(NodeAddress peer) {}

        @Override
        public void probePeers(List<NodeAddress> peers, Consumer<Set<NodeAddress>> onDone) {
            onDone.accept(Set.of());
        }
    }
}
