package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenMap;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The settings of {@link MembershipService}.
 *
 * @param tokenMapUpdater equivalent to {@link TokenMap#withMembers}; a host of many nodes can share the results
 */
public record MembershipSettings(
        GossipSettings gossip,
        LivenessSettings liveness,
        BiFunction<TokenMap, List<Member>, TokenMap> tokenMapUpdater) {
    public static final MembershipSettings DEFAULT =
            new MembershipSettings(GossipSettings.DEFAULT, LivenessSettings.DEFAULT, TokenMap::withMembers);

    public TokenMap createTokenMap(List<Member> members) {
        return tokenMapUpdater.apply(TokenMap.EMPTY, members);
    }
}
