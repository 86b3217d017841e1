package dev.tessaline.core.node.discovery;

import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.NodeSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.RackBalance;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.TokenSets;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses the tokens of a new member, or refuses its {@code --weight} or {@code --replace}. */
public final class JoinTokens {
    private JoinTokens() {}

    static Function<NodeId, NodeTokens> createChooser(NodeSettings settings, List<Member> members, int rack)
            throws AdminException {
        if (settings.spare()) {
            return _ -> TokenChoices.NONE;
        }
        TokenSetAllocator allocator = new TokenSetAllocator(members, rack, settings.tokenLimit());
        if (!allocator.isRackGrouped()) {
            checkIndependentSettings(settings);
            return id -> TokenAllocator.chooseTokens(TokenMap.of(members), id, rack, settings.tokenLimit());
        }
        Member predecessor = findPredecessor(settings, members, rack);
        if (predecessor != null && predecessor.state().isStandby()) {
            throw new AdminException(
                    "--replace must name a member with tokens, but %s is %s; start this node with --spare, or with neither option to add it to the rack"
                            .formatted(predecessor.name(), predecessor.state()));
        }
        if (predecessor != null && !(predecessor.tokens() instanceof TokenSets)) {
            throw new AdminException(
                    "--replace needs replica groups, but %s still has independent tokens; start this node with that --name, or wait until the rebalance of rack %s has converted it"
                            .formatted(predecessor.name(), settings.rackName()));
        }
        int addedWeight = settings.weight()
                - (predecessor == null ? 0 : predecessor.tokens().getWeight());
        Optional<String> refusal = addedWeight > 0
                ? RackBalance.findWeightRefusal(settings.rackName(), allocator.listWeightsWith(addedWeight))
                : Optional.empty();
        if (refusal.isPresent()) {
            throw new AdminException(refusal.get());
        }
        return _ -> predecessor == null
                ? allocator.chooseSets(settings.weight())
                : allocator.inheritSets(predecessor, settings.weight());
    }

    /**
     * Returns whether {@code --replace} may be left from an earlier membership of this node: members of both its own name and the
     * replaced name have departed. A present member of the replaced name may then have joined after that replacement.
     */
    public static boolean isReplacementOutdated(NodeSettings settings, List<Member> members, int rack) {
        List<String> departedNames = members.stream()
                .filter(member -> member.rack() == rack && member.state().isDeparted())
                .map(Member::name)
                .toList();
        return settings.replacedName() != null
                && departedNames.containsAll(List.of(settings.name(), settings.replacedName()));
    }

    private static void checkIndependentSettings(NodeSettings settings) throws AdminException {
        if (settings.weight() != 1) {
            throw new AdminException(
                    "--weight must be 1 until rack %s has replica groups, got %d; run 'tessaline rebalance' first"
                            .formatted(settings.rackName(), settings.weight()));
        }
        if (settings.replacedName() != null) {
            throw new AdminException(
                    "--replace needs replica groups, but rack %s has independent tokens; stop %s and start this node with that --name, or run 'tessaline rebalance' first"
                            .formatted(settings.rackName(), settings.replacedName()));
        }
    }

    /** Returns null also for a node that has already departed, whose sets are then vacancies like any other. */
    private static @Nullable Member findPredecessor(NodeSettings settings, List<Member> members, int rack)
            throws AdminException {
        List<Member> matches = members.stream()
                .filter(member -> member.rack() == rack && member.name().equals(settings.replacedName()))
                .toList();
        if (matches.isEmpty() && settings.replacedName() != null) {
            throw new AdminException("--replace must name a member of rack %s, got '%s'; status lists the members"
                    .formatted(settings.rackName(), settings.replacedName()));
        }
        return matches.stream()
                .filter(member -> !member.state().isDeparted() && !isReplacementOutdated(settings, members, rack))
                .findFirst()
                .orElse(null);
    }
}
