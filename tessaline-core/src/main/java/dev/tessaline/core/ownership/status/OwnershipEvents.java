package dev.tessaline.core.ownership.status;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Counts events, and logs one line per kind for all ranges of a short period. Confined to the control loop. */
public final class OwnershipEvents {
    private static final Duration LOG_DELAY = Duration.ofSeconds(3);

    private final Environment environment;
    private final ClusterView clusterView;
    private final Map<OwnershipEvent, Metrics.Counter> counters = new EnumMap<>(OwnershipEvent.class);
    private final Map<OwnershipEvent, List<NodeId>> unloggedEvents = new LinkedHashMap<>();

    public OwnershipEvents(Environment environment, ClusterView clusterView) {
        this.environment = environment;
        this.clusterView = clusterView;
        for (OwnershipEvent event : OwnershipEvent.values()) {
            String label = event.name().toLowerCase(Locale.ROOT);
            counters.put(
                    event,
                    environment
                            .metrics()
                            .registerCounter(
                                    "ownership_events", "Ownership protocol steps, in ranges", "event", label));
        }
    }

    /** Records {@code event} for one range; {@code node} is the node that its message names. */
    public void recordEvent(OwnershipEvent event, NodeId node) {
        Objects.requireNonNull(counters.get(event)).increment();
        if (unloggedEvents.isEmpty()) {
            environment.loop().schedule(LOG_DELAY, this::logEvents);
        }
        unloggedEvents.computeIfAbsent(event, _ -> new ArrayList<>()).add(node);
    }

    private void logEvents() {
        unloggedEvents.forEach((event, nodes) -> {
            String ranges = nodes.size() + (nodes.size() == 1 ? " range" : " ranges");
            environment.log().info(event.formatMessage(ranges, formatNames(nodes)));
        });
        unloggedEvents.clear();
    }

    private String formatNames(List<NodeId> nodes) {
        return OperatorText.formatNames(
                nodes.stream().distinct().map(this::getName).sorted().toList());
    }

    public String getName(NodeId id) {
        Member member = clusterView.getMember(id);
        return member == null ? "an unknown node" : member.name();
    }
}
