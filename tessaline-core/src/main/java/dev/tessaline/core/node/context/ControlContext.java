package dev.tessaline.core.node.context;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;

/** What the components of a node share. Confined to the control loop. */
public record ControlContext(
        NodeSettings settings, LocalProcess localProcess, Environment environment, Rpc rpc, MetadataStore metadata) {
    private static final Duration WRITE_RETRY_DELAY = Duration.ofSeconds(1);

    public EventLoop getLoop() {
        return environment.loop();
    }

    public EventLog getLog() {
        return environment.log();
    }

    public long getTimeNanos() {
        return environment.clock().getTimeNanos();
    }

    public Candidate createCandidate(boolean seed) {
        return new Candidate(
                settings.name(),
                settings.rackName(),
                settings.address(),
                localProcess.getProcessId(),
                settings.tokenLimit(),
                settings.weight(),
                seed);
    }

    public <Q extends Encodable, R extends Encodable> MemberPoll<Q, R> createPoll(
            RpcMethod<Q, R> method, Duration timeout) {
        return new MemberPoll<>(environment, rpc, method, timeout);
    }

    /** Writes {@code batch}, retrying while the disk refuses it. */
    public void persist(MetadataBatch batch, Runnable onDurable) {
        metadata.write(batch, failure -> {
            if (failure == null) {
                onDurable.run();
            } else {
                getLog().warn("cannot persist the node's identity, retrying: " + failure.getMessage());
                getLoop().schedule(WRITE_RETRY_DELAY, () -> persist(batch, onDurable));
            }
        });
    }
}
