package dev.tessaline.core.time;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the clocks of some peers once. Each request is a call of its own, so a duplicate reply is dropped and a late one is
 * never matched with a later request. Confined to the control loop.
 */
final class SamplingRound {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration LAST_RETRY_DELAY = Duration.ofMillis(800);
    private static final Duration MAX_ROUND_TRIP = ClusterClock.TOLERANCE;

    /** Evaluates the samples of a round. */
    interface Listener {
        /** Returns whether the round may end with {@code samples}, although some peers have not answered. */
        boolean isSufficient(List<ClockSample> samples);

        void onFinished(List<ClockSample> samples);
    }

    private final Environment environment;
    private final Rpc rpc;
    private final Listener listener;
    private final List<Member> silentPeers;
    private final List<ClockSample> samples = new ArrayList<>();
    private final List<Cancellable> pendingActions = new ArrayList<>();

    SamplingRound(Environment environment, Rpc rpc, List<Member> peers, Listener listener) {
        this.environment = environment;
        this.rpc = rpc;
        this.listener = listener;
        this.silentPeers = new ArrayList<>(peers);
    }

    void start(List<ClockSample> initialSamples) {
        samples.addAll(initialSamples);
        sendRequests(FIRST_RETRY_DELAY);
    }

    private void sendRequests(Duration retryDelay) {
        silentPeers.forEach(this::sendRequest);
        pendingActions.add(environment.loop().schedule(retryDelay, () -> {
            if (retryDelay.compareTo(LAST_RETRY_DELAY) >= 0 || listener.isSufficient(samples)) {
                finish();
            } else {
                sendRequests(retryDelay.multipliedBy(2));
            }
        }));
    }

    private void sendRequest(Member peer) {
        long requestNanos = environment.clock().getTimeNanos();
        pendingActions.add(rpc.call(
                ClockReading.READ_CLOCKS,
                peer.address(),
                Empty.INSTANCE,
                MAX_ROUND_TRIP,
                (stamp, reading) -> {
                    if (stamp.nodeId().equals(peer.id())) {
                        addSample(peer, requestNanos, reading);
                    }
                },
                () -> {}));
    }

    private void addSample(Member peer, long requestNanos, ClockReading reading) {
        long replyNanos = environment.clock().getTimeNanos();
        // After a pause of this loop, a reply can be handled before its overdue timeout.
        if (replyNanos - requestNanos <= MAX_ROUND_TRIP.toNanos() && silentPeers.remove(peer)) {
            samples.add(new ClockSample(peer.id(), peer.rack(), requestNanos / 1000, reading, replyNanos / 1000));
            if (silentPeers.isEmpty()) {
                finish();
            }
        }
    }

    private void finish() {
        pendingActions.forEach(Cancellable::cancel);
        listener.onFinished(samples);
    }
}
