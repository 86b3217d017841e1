package dev.tessaline.core.healing;

import dev.tessaline.core.health.PeerTable;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.MetadataStore;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** What the components of healing share. Confined to the control loop. */
public record HealingContext(
        HealingSettings settings,
        Environment environment,
        Rpc rpc,
        LocalProcess localProcess,
        MembershipService membership,
        PeerTable peers,
        MetadataStore metadata) {
    Member getLocalMember() {
        return Objects.requireNonNull(membership.getMember(localProcess.getNodeId()));
    }

    long getTimeNanos() {
        return environment.clock().getTimeNanos();
    }

    long getUnixSeconds() {
        return Math.max(0, TimeUnit.MICROSECONDS.toSeconds(environment.clock().getWallTimeMicros()));
    }

    int getUnixMinute() {
        return Math.clamp(TimeUnit.SECONDS.toMinutes(getUnixSeconds()), 0, Integer.MAX_VALUE);
    }
}
