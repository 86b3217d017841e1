package dev.tessaline.core.readiness;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Asks some peers once for their last {@link LoadSample}, and compares this node's with them. Confined to the control loop. */
final class FitnessPoll {
    private static final Duration TIMEOUT = Duration.ofMillis(900);

    private final Clock clock;
    private final LoadSample localSample;
    private final BiConsumer<Fitness, Set<NodeId>> onResult;
    private final long startNanos;
    private final List<LoadSample> peerSamples = new ArrayList<>();
    private final Set<NodeId> silentPeers = new HashSet<>();
    private long roundTripMicros;
    private int remainingCount;

    /** {@code onResult} also receives the peers that did not answer. */
    FitnessPoll(Clock clock, LoadSample localSample, BiConsumer<Fitness, Set<NodeId>> onResult) {
        this.clock = clock;
        this.localSample = localSample;
        this.onResult = onResult;
        this.startNanos = clock.getTimeNanos();
    }

    /** {@code peers} must not be empty. */
    void start(Rpc rpc, Collection<Member> peers) {
        remainingCount = peers.size();
        for (Member peer : peers) {
            rpc.call(
                    ReadinessMessages.GET_LOAD,
                    peer.address(),
                    Empty.INSTANCE,
                    TIMEOUT,
                    (_, sample) -> addSample(sample),
                    () -> {
                        silentPeers.add(peer.id());
                        finishCall();
                    });
        }
    }

    private void addSample(LoadSample sample) {
        if (peerSamples.isEmpty()) {
            roundTripMicros = (clock.getTimeNanos() - startNanos) / 1000;
        }
        peerSamples.add(sample);
        finishCall();
    }

    private void finishCall() {
        if (--remainingCount == 0) {
            onResult.accept(Fitness.compare(localSample, roundTripMicros, peerSamples), silentPeers);
        }
    }
}
