package dev.tessaline.core.healing;

/** Why a member that is DOWN has not been excluded yet. */
public enum HealingWait {
    DELAY("--heal-delay-ms has not passed"),
    ANNOUNCED_STOP("the node announced its stop, and --heal-stop-delay-ms has not passed"),
    NO_SPARE("no spare can replace it, so its rack absorbs its ranges after 12 times --heal-delay-ms"),
    NO_SUCCESSOR("its rack has no other node that is UP"),
    PAUSED("healing is paused"),
    MANY_NODES_DOWN("several nodes are DOWN"),
    CONCURRENCY_LIMIT("--heal-concurrency-limit is reached"),
    DAILY_LIMIT("--heal-daily-limit is reached"),
    FEATURE_LEVEL("healing needs release 0.7.0 on every member"),
    CONSENT("the other replicas, or the nodes that would receive its ranges, have not consented yet");

    private final String description;

    HealingWait(String description) {
        this.description = description;
    }

    /** Returns the cause as a clause. */
    public String describe() {
        return description;
    }
}
