package dev.tessaline.server.config;

import dev.tessaline.core.liveness.LivenessSettings;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.transport.DescriptorLimits;
import java.time.Duration;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The limits and timing of a node, and the component settings that follow from them. */
public final class TuningOptions {
    private static final int MIN_REQUEST_TIMEOUT_MILLIS = 50;
    private static final int MAX_REQUEST_TIMEOUT_MILLIS = 20_000;
    private static final int MAX_PAUSE_ALLOWANCE_MILLIS = 600_000;
    private static final long MAX_EVENT_TIME_LEAD_MILLIS = Duration.ofDays(365).toMillis();

    @Option(
            names = "--max-clients",
            paramLabel = "COUNT",
            description = "Limit on client connections. Default: ${DEFAULT-VALUE}.")
    private int maxClientCount = RespSettings.DEFAULT.maxConnections();

    @Option(
            names = "--request-timeout-ms",
            paramLabel = "MILLIS",
            description = "Time after which a request without a majority fails. Default: ${DEFAULT-VALUE}.")
    private long requestTimeoutMillis =
            ReplicationSettings.DEFAULT.requestTimeout().toMillis();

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

    void validateSettings() {
        restartOptions.validateSettings();
        healingOptions.validateSettings();
        NodeOptions.checkRange("--max-clients", maxClientCount, 1, Integer.MAX_VALUE);
        NodeOptions.checkRange(
                "--request-timeout-ms", requestTimeoutMillis, MIN_REQUEST_TIMEOUT_MILLIS, MAX_REQUEST_TIMEOUT_MILLIS);
        NodeOptions.checkRange("--pause-allowance-ms", pauseAllowanceMillis, 0, MAX_PAUSE_ALLOWANCE_MILLIS);
        NodeOptions.checkRange("--max-event-time-lead-ms", maxEventTimeLeadMillis, 0, MAX_EVENT_TIME_LEAD_MILLIS);
        NodeOptions.checkRange("--stream-rate", streamBytesPerSecond, 1, Long.MAX_VALUE);
    }

    public ProtocolSettings createProtocolSettings(long memoryBytes) {
        LivenessSettings liveness = new LivenessSettings(
                LivenessSettings.DEFAULT.heartbeatInterval(),
                Duration.ofMillis(pauseAllowanceMillis),
                LivenessSettings.DEFAULT.phiThreshold());
        return new ProtocolSettings(
                new MembershipSettings(
                        MembershipSettings.DEFAULT.gossip(), liveness, MembershipSettings.DEFAULT.tokenMapUpdater()),
                OwnershipSettings.DEFAULT.withDiskTrust(restartOptions.getDiskTrust()),
                ReplicationSettings.DEFAULT
                        .withRequestTimeout(Duration.ofMillis(requestTimeoutMillis))
                        .withMaxEventTimeLead(Duration.ofMillis(maxEventTimeLeadMillis)),
                RepairSettings.DEFAULT.fitToMemory(memoryBytes).withStreamingRate(streamBytesPerSecond),
                healingOptions.createSettings());
    }

    public RespSettings createRespSettings(Supplier<Credentials> credentials, long heapBytes, EventLog log) {
        DescriptorLimits limits = DescriptorLimits.ofProcess();
        int clientCount = Math.min(maxClientCount, limits.getMaxClientCount());
        if (clientCount < maxClientCount) {
            log.warn(
                    "the limit of %d open files allows %d clients, not --max-clients %d; raise it (ulimit -n) to at least %d"
                            .formatted(
                                    limits.descriptorCount(),
                                    clientCount,
                                    maxClientCount,
                                    DescriptorLimits.getRequiredDescriptorCount(maxClientCount)));
        }
        return new RespSettings(
                () -> credentials.get().passwords(),
                clientCount,
                heapBytes / 4,
                Duration.ofMillis(requestTimeoutMillis));
    }
}
