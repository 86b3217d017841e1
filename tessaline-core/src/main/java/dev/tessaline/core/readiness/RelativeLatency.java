package dev.tessaline.core.readiness;

import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * How a node's requests fare, compared with those of the slowest peer that would take its slots. Load slows all alike, and the best
 * replica of a range never gives up its share.
 */
enum RelativeLatency {
    MUCH_FASTER,
    /** The node and its peers have too little load for a gradual start to matter. */
    IDLE,
    EQUAL,
    SLIGHTLY_SLOWER,
    /** The node is slower, but its only fit peer cannot take more. */
    INDISPENSABLE,
    SLOWER,
    MUCH_SLOWER,
    FAR_SLOWER,
    /** Its rounds time out on a congested link. */
    FAILING,
    /** No peer answers. */
    DISCONNECTED;

    private static final long MIN_TOLERANCE_MICROS = 1000;
    /** The mean of few events is noisy, so this is divided by their number and tolerated too. */
    private static final long SHARED_TOLERANCE_MICROS = 1_000_000;

    private static final long MAX_IDLE_EVENT_COUNT = 50;
    private static final long MIN_FAR_SLOWER_MICROS = 100_000;
    private static final long CONGESTED_ROUND_TRIP_MICROS = 20_000;
    /** A peer with less than this share, and less than the node's own, is no fit receiver. */
    private static final int MIN_RECEIVER_SHARE = 40;
    /** A node with one fit peer keeps this share, so that the peer gets less than three quarters of their load. */
    private static final int INDISPENSABLE_SHARE = 24;

    /** {@code roundTripMicros} is the time until the first of {@code peers} answered. */
    static RelativeLatency compare(LoadSample local, long roundTripMicros, List<LoadSample> peers) {
        if (peers.isEmpty()) {
            return DISCONNECTED;
        }
        long eventCount = Math.max(
                local.eventCount(),
                peers.stream().mapToLong(LoadSample::eventCount).max().orElseThrow());
        boolean peersCoordinate = peers.stream().anyMatch(LoadSample::hasFinishedRounds);
        // Behind proxies no sample includes a round trip, so only a congested link counts against this node.
        boolean behindProxies = !peersCoordinate && !local.hasFinishedRounds() && !local.hasFailedRounds();
        boolean addsRoundTrip =
                behindProxies ? roundTripMicros >= CONGESTED_ROUND_TRIP_MICROS : !local.hasFinishedRounds();
        long delayMicros = local.delayMicros() + (addsRoundTrip ? roundTripMicros : 0);
        int minShare = Math.clamp(local.share(), 1, MIN_RECEIVER_SHARE);
        LongSummaryStatistics receiverDelays = peers.stream()
                .filter(peer -> peer.share() >= minShare && (peer.hasFinishedRounds() || local.eventCount() > 0))
                .mapToLong(LoadSample::delayMicros)
                .summaryStatistics();
        if (receiverDelays.getCount() == 0) {
            return eventCount <= MAX_IDLE_EVENT_COUNT ? IDLE : MUCH_FASTER;
        }
        // Peers that coordinate nothing do not show how long a round should take.
        long comparedCount = peersCoordinate || behindProxies ? eventCount : 0;
        long toleranceMicros =
                MIN_TOLERANCE_MICROS + SHARED_TOLERANCE_MICROS / Math.max(MAX_IDLE_EVENT_COUNT / 2, comparedCount);
        double ratio = (double) (delayMicros + toleranceMicros) / (receiverDelays.getMax() + toleranceMicros);
        if (ratio > 4 && local.hasFailedRounds() && roundTripMicros >= CONGESTED_ROUND_TRIP_MICROS) {
            return FAILING;
        }
        if (ratio > 2 && receiverDelays.getCount() == 1) {
            return local.share() > INDISPENSABLE_SHARE ? SLOWER : INDISPENSABLE;
        }
        if (ratio > 10 && delayMicros >= MIN_FAR_SLOWER_MICROS) {
            return FAR_SLOWER;
        }
        if (ratio > 2) {
            return ratio > 4 ? MUCH_SLOWER : SLOWER;
        }
        if (eventCount <= MAX_IDLE_EVENT_COUNT) {
            return IDLE;
        }
        return ratio > 1.4 ? SLIGHTLY_SLOWER : ratio > 0.25 ? EQUAL : MUCH_FASTER;
    }

    boolean isDegraded() {
        return compareTo(SLOWER) >= 0;
    }
}
