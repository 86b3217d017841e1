package dev.tessaline.simulator.scale;

import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenMap;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Lets simulated nodes share one instance of equal token maps, and of equal members. At 1,000 nodes a map takes 3 MB, which
 * a simulation cannot afford for each node.
 */
public final class SharedViews {
    private static final int CACHE_CAPACITY = 4096;

    private final Map<Update, WeakReference<TokenMap>> mapsByUpdate = new HashMap<>();
    private final Map<Long, WeakReference<TokenMap>> mapsByDigest = new HashMap<>();
    private final Map<Member, Member> internedMembers = new HashMap<>();

    private record Update(long previousDigest, List<Member> members) {}

    private SharedViews() {}

    /** Returns {@code settings} with a new cache, for all nodes of one simulation. */
    public static MembershipSettings addTo(MembershipSettings settings) {
        SharedViews views = new SharedViews();
        return new MembershipSettings(settings.gossip(), settings.liveness(), views::updateMap, views::internMember);
    }

    private Member internMember(Member member) {
        return internedMembers.computeIfAbsent(member, _ -> member);
    }

    private TokenMap updateMap(TokenMap previous, List<Member> members) {
        return getOrCompute(mapsByUpdate, new Update(previous.getDigest(), members), () -> {
            TokenMap updated = previous.withMembers(members);
            return getOrCompute(mapsByDigest, updated.getDigest(), () -> updated);
        });
    }

    private static <K> TokenMap getOrCompute(
            Map<K, WeakReference<TokenMap>> cache, K key, Supplier<TokenMap> supplier) {
        WeakReference<TokenMap> reference = cache.get(key);
        TokenMap map = reference == null ? null : reference.get();
        if (map == null) {
            map = supplier.get();
            if (cache.size() >= CACHE_CAPACITY) {
                cache.clear();
            }
            cache.put(key, new WeakReference<>(map));
        }
        return map;
    }
}
