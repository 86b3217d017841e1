package dev.tessaline.core.node.admin;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.lifecycle.NodeLifecycle;
import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.core.ownership.OwnershipService;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Callback;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries an operator's statement that a data directory is current to the process that runs on it. The request names that
 * process, so a delayed copy cannot confirm a disk that was restored afterwards. Confined to the control loop.
 */
final class DiskConfirmation {
    private static final RpcMethod<ProcessRef, ConfirmationOutcome> CONFIRM_DISK =
            new RpcMethod<>(10, Lane.DATAGRAM, ProcessRef::decode, ConfirmationOutcome::decode);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final ControlContext context;
    private final NodeLifecycle lifecycle;
    private final OwnershipService ownership;
    private boolean confirmed;

    DiskConfirmation(ControlContext context, NodeLifecycle lifecycle, OwnershipService ownership) {
        this.context = context;
        this.lifecycle = lifecycle;
        this.ownership = ownership;
        context.rpc().register(CONFIRM_DISK, (_, process, reply) -> serveRequest(process, reply));
    }

    /** Completes with CONFIRMED or NOT_NEEDED, or fails with an {@link AdminException}. */
    void confirmDisk(Member member, Callback<ConfirmationOutcome> callback) {
        ProcessRef process = new ProcessRef(member.id(), member.processId());
        context.createPoll(CONFIRM_DISK, TIMEOUT).collectReplies(List.of(member), process, replies -> {
            Consumer<String> refuse =
                    cause -> callback.onFailure(new AdminException("node %s %s".formatted(member.name(), cause)));
            ConfirmationOutcome outcome = replies.get(member.id());
            if (outcome == null) {
                refuse.accept(
                        "does not answer at %s; a confirmation applies to a running process, so start the node first"
                                .formatted(member.address()));
            } else if (outcome == ConfirmationOutcome.OTHER_PROCESS) {
                refuse.accept("has just restarted; repeat the command if its present disk was not restored or cloned");
            } else if (outcome == ConfirmationOutcome.REBUILDING) {
                refuse.accept(
                        "has a blank, damaged or outdated disk, which cannot be confirmed; it rebuilds its ranges once both other racks vote");
            } else {
                callback.onSuccess(outcome);
            }
        });
    }

    private void serveRequest(ProcessRef process, Consumer<ConfirmationOutcome> reply) {
        if (!lifecycle.isStarted()
                || process.processId() != context.localProcess().getProcessId()) {
            reply.accept(ConfirmationOutcome.OTHER_PROCESS);
        } else if (ownership.isRebuilding()) {
            reply.accept(ConfirmationOutcome.REBUILDING);
        } else if (ownership.confirmDisk(
                () -> reply.accept(confirmed ? ConfirmationOutcome.CONFIRMED : ConfirmationOutcome.NOT_NEEDED))) {
            confirmed = true;
            context.getLog().info("an operator confirmed that the data directory was not restored or cloned");
        }
    }
}
