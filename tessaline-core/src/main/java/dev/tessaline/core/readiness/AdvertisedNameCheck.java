package dev.tessaline.core.readiness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;

/**
 * Waits until this node's advertised host name leads to this process. Peers find a new address without DNS, but cluster
 * clients do not, and a rolling restart that outran the DNS caches would leave them no node. Confined to the control loop.
 */
final class AdvertisedNameCheck {
    private static final Duration PING_INTERVAL = Duration.ofMillis(500);
    /** Above the 30 s for which Kubernetes caches a record. A node behind address translation may never reach itself. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(40);

    private final Environment environment;
    private final PeerCaller caller;
    private boolean finished;

    AdvertisedNameCheck(Environment environment, PeerCaller caller) {
        this.environment = environment;
        this.caller = caller;
    }

    void start(Member local) {
        finished = !local.address().hasHostName();
        pingLocalMember(local, MAX_WAIT.dividedBy(PING_INTERVAL));
    }

    boolean isFinished() {
        return finished;
    }

    private void pingLocalMember(Member local, long remainingCount) {
        if (finished) {
            return;
        }
        if (remainingCount == 0) {
            finished = true;
            environment
                    .log()
                    .warn("this node does not reach itself at %s; check that clients do".formatted(local.address()));
            return;
        }
        caller.pingMember(ReadinessMessages.DATAGRAM_PING, local, () -> finished = true);
        environment.loop().schedule(PING_INTERVAL, () -> pingLocalMember(local, remainingCount - 1));
    }
}
