package dev.tessaline.core.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TestMembers;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.wire.WireReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDetectorTest implements Clock {
    private long timeNanos;
    private boolean replyRequested;

    @Test
    void nodeWithoutSubjectsIsIsolatedOnlyOnceItsObserversStopAnswering() {
        Transport transport = (_, _, message) -> replyRequested =
                Heartbeat.decode(new WireReader(message.toBytes())).replyRequested();
        FailureDetector detector = new FailureDetector(
                LivenessSettings.DEFAULT,
                new Environment(null, this, null, null, Metrics.NONE),
                transport,
                new GossipTable());
        Member observer = TestMembers.createMember(1, 0, NodeState.NORMAL, TokenChoices.NONE);
        detector.setNeighbours(List.of(observer), List.of());

        for (int tick = 0; tick < 100; tick++) {
            if (runTick(detector)) {
                detector.recordContact();
            }
            assertThat(detector.isIsolated()).isFalse();
        }
        for (int tick = 0; tick < 11; tick++) {
            runTick(detector);
        }

        assertThat(detector.isIsolated()).isTrue();
    }

    /** Returns whether the detector asked for a reply. */
    private boolean runTick(FailureDetector detector) {
        replyRequested = false;
        timeNanos += detector.getTickInterval().toNanos();
        detector.runTick(false);
        return replyRequested;
    }

    @Override
    public long getTimeNanos() {
        return timeNanos;
    }

    @Override
    public long getWallTimeMicros() {
        return timeNanos / 1000;
    }
}
