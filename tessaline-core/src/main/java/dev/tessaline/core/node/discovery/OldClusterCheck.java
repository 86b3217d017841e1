package dev.tessaline.core.node.discovery;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps this process out of a running cluster whose feature level is below {@link FeatureLevel#OLDEST_SERVED}, before it
 * raises the level of its data directory, so that the earlier release can still run there. If the members are only
 * unreachable, the transport refuses them later, which is a partition to the protocols. Confined to the control loop.
 */
public final class OldClusterCheck {
    private static final int MAX_POLLED_MEMBER_COUNT = 16;

    private OldClusterCheck() {}

    public static void checkMembers(
            ControlContext context, List<Member> members, Runnable onPassed, Consumer<String> onRefused) {
        if (context.localProcess().isActive(FeatureLevel.OLDEST_SERVED)) {
            onPassed.run();
            return;
        }
        List<Member> candidates = new ArrayList<>(members);
        candidates.removeIf(member -> member.state().isDeparted());
        Collections.shuffle(candidates, context.environment().random());
        List<Member> sample = candidates.stream().limit(MAX_POLLED_MEMBER_COUNT).toList();
        context.createPoll(NodeMessages.DESCRIBE, Discovery.CALL_TIMEOUT)
                .collectReplies(
                        sample,
                        Empty.INSTANCE,
                        replies -> replies.values().stream()
                                .flatMap(description -> findRefusal(description).stream())
                                .findFirst()
                                .ifPresentOrElse(onRefused, onPassed));
    }

    /** Returns why this process cannot enter the cluster of {@code description}, if it has one. */
    static Optional<String> findRefusal(NodeMessages.Description description) {
        if (description.memberList() == null || description.featureLevel().isAtLeast(FeatureLevel.OLDEST_SERVED)) {
            return Optional.empty();
        }
        return Optional.of("the cluster runs at feature level %d, and this release needs at least %d; %s"
                .formatted(
                        description.featureLevel().getNumber(),
                        FeatureLevel.OLDEST_SERVED.getNumber(),
                        FeatureLevel.OLD_CLUSTER_REMEDY));
    }
}
