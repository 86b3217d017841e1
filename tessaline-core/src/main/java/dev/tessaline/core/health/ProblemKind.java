package dev.tessaline.core.health;

import java.util.stream.Stream;

/** The type of a {@link Problem}. The wire, the status document and the metrics carry the names. */
public enum ProblemKind {
    KEYS_UNAVAILABLE(Severity.CRITICAL),
    REQUESTS_FAILING(Severity.CRITICAL),
    /** The first of the kinds that a node finds by itself, so that it always fits in a {@link HealthReport}. */
    DISK_UNCONFIRMED(Severity.CRITICAL),
    CLUSTER_TIME_UNKNOWN(Severity.CRITICAL),
    UDP_BLOCKED(Severity.WARNING),
    NODE_DOWN(Severity.WARNING),
    HEALING_BLOCKED(Severity.WARNING),
    SPARE_DOWN(Severity.WARNING),
    NODE_UNREACHABLE(Severity.WARNING),
    DISK_REFUSES_WRITES(Severity.WARNING),
    DISK_NEARLY_FULL(Severity.WARNING),
    DISK_SLOW(Severity.WARNING),
    PROCESS_PAUSED(Severity.WARNING),
    NETWORK_SLOW(Severity.WARNING),
    NODE_OVERLOADED(Severity.WARNING),
    CLIENT_LIMIT_REACHED(Severity.WARNING),
    CLOCK_WRONG(Severity.WARNING),
    CERTIFICATE_EXPIRING(Severity.WARNING),
    CREDENTIAL_RELOAD_FAILING(Severity.WARNING),
    MOVE_BLOCKED(Severity.WARNING),
    RESTORE_UNFINISHED(Severity.WARNING),
    /** A kind that a later release reported. */
    OTHER(Severity.WARNING),
    HEALING_PAUSED(Severity.NOTICE),
    NODE_EXCLUDED(Severity.NOTICE),
    WARMING_UP(Severity.NOTICE),
    FEATURE_LEVEL_HELD_BACK(Severity.NOTICE);

    private final Severity severity;

    ProblemKind(Severity severity) {
        this.severity = severity;
    }

    static ProblemKind fromName(String name) {
        return Stream.of(values())
                .filter(kind -> kind.name().equals(name))
                .findAny()
                .orElse(OTHER);
    }

    public Severity getSeverity() {
        return severity;
    }
}
