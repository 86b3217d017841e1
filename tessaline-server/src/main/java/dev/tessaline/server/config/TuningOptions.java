package dev.tessaline.server.config;

import dev.tessaline.core.liveness.LivenessSettings;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.settings.PacingSettings;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The limits and timing of a node, and the component settings that follow from them. */
public final class TuningOptions {
    private static final int MAX_LATENCY_OBJECTIVE_MILLIS = 1000;
    private static final int MAX_PAUSE_ALLOWANCE_MILLIS = 600_000;
    private static final long MAX_EVENT_TIME_LEAD_MILLIS = Duration.ofDays(365).toMillis();

    @Mixin
    private final RequestOptions requestOptions = new RequestOptions();

    @Option(
            names = "--pause-allowance-ms",
            paramLabel = "MILLIS",
            description = "Silence of a peer that raises no suspicion. Default: ${DEFAULT-VALUE}.")
    private long pauseAllowanceMillis =
            LivenessSettings.DEFAULT.pauseAllowance().toMillis();

    @Option(
            names = "--max-event-time-lead-ms",
            paramLabel = "MILLIS",
            description = "How far the event time of SETNEWER may be ahead of cluster time. Default: ${DEFAULT-VALUE}.")
    private long maxEventTimeLeadMillis =
            ReplicationSettings.DEFAULT.maxEventTimeLead().toMillis();

    @Option(
            names = "--latency-objective-ms",
            paramLabel = "MS",
            description = "Moves slow down to keep the p99 of requests within this. Default: ${DEFAULT-VALUE}.")
    private long latencyObjectiveMillis =
            PacingSettings.DEFAULT.latencyObjective().toMillis();

    @Option(
            names = "--rebuild-deadline-ms",
            paramLabel = "MS",
            description =
                    "While keys have two copies, moves exceed the objective to finish in this time. Default: ${DEFAULT-VALUE}.")
    private long rebuildDeadlineMillis =
            PacingSettings.DEFAULT.rebuildDeadline().toMillis();

    @Option(
            names = "--stream-rate",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Bytes per second that moves and backups may send, and receive. Default: ${DEFAULT-VALUE}.")
    private long streamBytesPerSecond = RepairSettings.DEFAULT.streaming().bytesPerSecond();

    @Mixin
    private final RestartOptions restartOptions = new RestartOptions();

    @Mixin
    private final HealingOptions healingOptions = new HealingOptions();

    public RestartOptions getRestartOptions() {
        return restartOptions;
    }

    public RequestOptions getRequestOptions() {
        return requestOptions;
    }

    void validateSettings() {
        restartOptions.validateSettings();
        healingOptions.validateSettings();
        requestOptions.validateSettings();
        NodeOptions.checkRange("--pause-allowance-ms", pauseAllowanceMillis, 0, MAX_PAUSE_ALLOWANCE_MILLIS);
        NodeOptions.checkRange("--max-event-time-lead-ms", maxEventTimeLeadMillis, 0, MAX_EVENT_TIME_LEAD_MILLIS);
        NodeOptions.checkRange("--latency-objective-ms", latencyObjectiveMillis, 0, MAX_LATENCY_OBJECTIVE_MILLIS);
        NodeOptions.checkRange("--rebuild-deadline-ms", rebuildDeadlineMillis, 1, Integer.MAX_VALUE);
        NodeOptions.checkRange("--stream-rate", streamBytesPerSecond, 1, Long.MAX_VALUE);
    }

    public ProtocolSettings createProtocolSettings(long memoryBytes) {
        LivenessSettings liveness = new LivenessSettings(
                LivenessSettings.DEFAULT.heartbeatInterval(),
                Duration.ofMillis(pauseAllowanceMillis),
                LivenessSettings.DEFAULT.phiThreshold());
        return new ProtocolSettings(
                MembershipSettings.DEFAULT.withLiveness(liveness),
                OwnershipSettings.DEFAULT.withDiskTrust(restartOptions.getDiskTrust()),
                ReplicationSettings.DEFAULT
                        .withRequestTimeout(requestOptions.getRequestTimeout())
                        .withMaxEventTimeLead(Duration.ofMillis(maxEventTimeLeadMillis)),
                RepairSettings.DEFAULT
                        .fitToMemory(memoryBytes)
                        .withStreamingRate(streamBytesPerSecond)
                        .withPacing(new PacingSettings(
                                Duration.ofMillis(latencyObjectiveMillis), Duration.ofMillis(rebuildDeadlineMillis))),
                healingOptions.createSettings());
    }
}
