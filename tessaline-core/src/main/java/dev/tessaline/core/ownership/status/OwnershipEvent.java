package dev.tessaline.core.ownership.status;

/** A step of the protocol that is counted and logged. */
public enum OwnershipEvent {
    HANDOFF_STARTED("started to hand off %s to %s"),
    HANDOFF_ABORTED("aborted the handoff of %s to %s"),
    HANDOFF_SENT("handed off %s to %s"),
    HANDOFF_RECEIVED("received %s from %s"),
    TAKEOVER_STARTED("started to rebuild %s last owned by %s"),
    TAKEOVER_FINISHED("rebuilt %s last owned by %s"),
    CLAIM_WITHDRAWN("withdrew the claim on %s in favour of %s"),
    RECOVERY_STARTED("started to recover %s of %s with accepted data loss"),
    RECOVERY_STOPPED("stopped recovering %s, because %s has restarted and may have lost its copy"),
    RESTARTED_WITH_BOTH_WITNESSES("caught up on %s from both witnesses, among them %s"),
    RESTARTED_WITH_ONE_WITNESS("caught up on %s from %s, without the other witness or a claimant"),
    ROLE_SUPERSEDED("gave up %s to a newer entry of %s"),
    COPY_DISCARDED("discarding the outdated local copy of %s assigned to %s"),
    EPOCH_ALIGNED("aligning the epochs of %s owned by %s");

    private final String template;

    OwnershipEvent(String template) {
        this.template = template;
    }

    String formatMessage(String ranges, String nodes) {
        return template.formatted(ranges, nodes);
    }
}
