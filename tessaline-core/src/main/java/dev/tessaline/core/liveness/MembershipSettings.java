package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * The settings of {@link MembershipService}.
 *
 * @param tokenMapUpdater equivalent to {@link TokenMap#withMembers}; a host of many nodes can share the results
 * @param memberInterner returns an equal member, which such a host can share too
 */
public record MembershipSettings(
        GossipSettings gossip,
        LivenessSettings liveness,
        BiFunction<TokenMap, List<Member>, TokenMap> tokenMapUpdater,
        UnaryOperator<Member> memberInterner) {
    public static final MembershipSettings DEFAULT = new MembershipSettings(
            GossipSettings.DEFAULT, LivenessSettings.DEFAULT, TokenMap::withMembers, UnaryOperator.identity());

    public MembershipSettings withLiveness(LivenessSettings newLiveness) {
        return new MembershipSettings(gossip, newLiveness, tokenMapUpdater, memberInterner);
    }

    public TokenMap createTokenMap(List<Member> members) {
        return tokenMapUpdater.apply(TokenMap.EMPTY, members);
    }
}
