package dev.tessaline.core.readiness;

import java.util.List;

/** How a node's requests fare, compared with those of the peers that would take its slots. Load slows all alike. */
enum Fitness {
    MUCH_FASTER,
    /** The node and its peers have too little load for a gradual start to matter. */
    IDLE,
    EQUAL,
    SLIGHTLY_SLOWER,
    SLOWER,
    MUCH_SLOWER,
    /** Its rounds time out on a congested link. */
    FAILING,
    /** No peer answers. */
    DISCONNECTED;

    private static final long MIN_TOLERANCE_MICROS = 1000;
    /** The mean of few events is noisy, so this is divided by their number and tolerated too. */
    private static final long SHARED_TOLERANCE_MICROS = 1_000_000;

    private static final long MAX_IDLE_EVENT_COUNT = 50;
    private static final long CONGESTED_ROUND_TRIP_MICROS = 20_000;

    /** {@code roundTripMicros} is the time until the first of {@code peers} answered. */
    static Fitness compare(LoadSample local, long roundTripMicros, List<LoadSample> peers) {
        if (peers.isEmpty()) {
            return DISCONNECTED;
        }
        long eventCount = Math.max(
                local.eventCount(),
                peers.stream().mapToLong(LoadSample::eventCount).max().orElseThrow());
        long delayMicros = local.delayMicros() + (local.hasFinishedRounds() ? 0 : roundTripMicros);
        double peerDelayMicros = peers.stream()
                .filter(peer -> peer.share() > 0 && (peer.hasFinishedRounds() || local.eventCount() > 0))
                .mapToLong(LoadSample::delayMicros)
                .average()
                .orElse((double) delayMicros);
        long toleranceMicros =
                MIN_TOLERANCE_MICROS + SHARED_TOLERANCE_MICROS / Math.max(MAX_IDLE_EVENT_COUNT / 2, eventCount);
        double ratio = (delayMicros + toleranceMicros) / (peerDelayMicros + toleranceMicros);
        if (ratio > 4) {
            return local.hasFailedRounds() && roundTripMicros >= CONGESTED_ROUND_TRIP_MICROS ? FAILING : MUCH_SLOWER;
        }
        if (ratio > 2) {
            return SLOWER;
        }
        if (eventCount <= MAX_IDLE_EVENT_COUNT) {
            return IDLE;
        }
        return ratio > 1.4 ? SLIGHTLY_SLOWER : ratio > 0.25 ? EQUAL : MUCH_FASTER;
    }

    boolean isUnfit() {
        return compareTo(SLOWER) >= 0;
    }
}
