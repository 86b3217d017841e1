package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Asks a member over TCP whether it runs. A DOWN verdict rests on datagrams alone, which is too little for a removal. */
public final class RemovalProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private RemovalProbe() {}

    /** Passes to {@code onResult} whether {@code member} has answered. Call it on the control loop. */
    public static void probeMember(ControlContext context, Member member, Consumer<Boolean> onResult) {
        context.createPoll(NodeMessages.GET_HEALTH.withLane(Lane.CONTROL), TIMEOUT)
                .collectReplies(
                        List.of(member),
                        new NodeMessages.HealthRequest(NodeMessages.HealthRequest.UNKNOWN_COUNT),
                        replies -> onResult.accept(!replies.isEmpty()));
    }
}
