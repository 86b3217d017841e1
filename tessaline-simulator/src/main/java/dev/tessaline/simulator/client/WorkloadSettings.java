package dev.tessaline.simulator.client;

import java.time.Duration;
import java.util.List;

/**
 * The shape of a {@link Workload}.
 *
 * @param meanInterval the mean time between bursts of requests for one key
 * @param requestKinds the kinds to draw from; one that is listed twice is twice as frequent
 */
public record WorkloadSettings(int keyCount, Duration meanInterval, List<RequestKind> requestKinds) {
    public static final WorkloadSettings DEFAULT = new WorkloadSettings(
            32,
            Duration.ofMillis(50),
            List.of(
                    RequestKind.GET,
                    RequestKind.GET,
                    RequestKind.GET,
                    RequestKind.SET,
                    RequestKind.SET,
                    RequestKind.DELETE));

    /** The requests that a workload can send. */
    public enum RequestKind {
        GET,
        SET,
        DELETE,
        SET_WITH_EXPIRY,
        SET_NEWER,
        GET_EVENT,
        /** Any request of a {@link ReportClient}. */
        REPORT_LIFECYCLE,
        SCAN
    }
}
