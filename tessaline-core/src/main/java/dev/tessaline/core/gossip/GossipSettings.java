package dev.tessaline.core.gossip;

import java.time.Duration;

/**
 * The pace of gossip.
 *
 * @param idleInterval the time between rounds when there is no news
 * @param activeInterval the time between rounds after this node learned or passed on news
 * @param activeRoundCount the number of such rounds; a node is missed by all of them with probability about e^-count
 */
public record GossipSettings(Duration idleInterval, Duration activeInterval, int activeRoundCount) {
    public static final GossipSettings DEFAULT = new GossipSettings(Duration.ofSeconds(1), Duration.ofMillis(100), 10);

    public GossipSettings {
        if (!idleInterval.isPositive() || !activeInterval.isPositive() || activeRoundCount < 0) {
            throw new IllegalArgumentException(
                    "idleInterval and activeInterval must be positive and activeRoundCount at least 0, got %s, %s and %d"
                            .formatted(idleInterval, activeInterval, activeRoundCount));
        }
    }
}
