package dev.tessaline.core.node.status;

import dev.tessaline.core.healing.HealingStatus;
import dev.tessaline.core.health.OperatorText;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of healing for operators. It is part of the status document, so outside scripts depend on the field names.
 *
 * @param startedLastDay the exclusions that count against {@code dailyLimit}, which is 0 if healing is off
 * @param spareCounts the spares that are UP, for each rack
 */
public record HealingSummary(
        boolean paused,
        int startedLastDay,
        int dailyLimit,
        Map<String, Integer> spareCounts,
        List<OutageRow> outages,
        List<ReplacementRow> replacements) {

    /** A member that is DOWN and still has its tokens. {@code description} says what happens next, as a clause. */
    public record OutageRow(
            String node, long downSeconds, long remainingDelaySeconds, String reason, String description) {}

    /** A spare that rebuilds the ranges of {@code predecessor}. Its row among the nodes has the progress. */
    public record ReplacementRow(String successor, String predecessor) {}

    public static HealingSummary of(HealingStatus status, List<String> rackNames) {
        Map<String, Integer> spareCounts = new TreeMap<>();
        rackNames.forEach(rackName -> spareCounts.put(rackName, 0));
        status.spares().forEach(spare -> spareCounts.merge(rackNames.get(spare.rack()), 1, Integer::sum));
        return new HealingSummary(
                status.paused(),
                status.startedLastDayCount(),
                status.dailyLimit(),
                spareCounts,
                status.outages().stream()
                        // A successor that yields is UP, and its row among the replacements shows it.
                        .filter(outage -> !outage.member().healing().yielding()
                                || outage.downDuration().isPositive())
                        .map(outage -> new OutageRow(
                                outage.member().name(),
                                outage.downDuration().toSeconds(),
                                getRemainingSeconds(outage),
                                outage.reason().name(),
                                status.dailyLimit() == 0 ? "healing is off" : describeOutage(outage)))
                        .sorted(Comparator.comparing(OutageRow::node))
                        .toList(),
                status.replacements().stream()
                        .map(replacement -> new ReplacementRow(
                                replacement.successor().name(),
                                replacement.predecessor().name()))
                        .toList());
    }

    private static String describeOutage(HealingStatus.Outage outage) {
        String delay = OperatorText.formatSeconds(getRemainingSeconds(outage));
        return switch (outage.reason()) {
            case DELAY -> "a spare replaces it in " + delay;
            case ANNOUNCED_STOP -> "it announced its stop, so healing starts in " + delay;
            case NO_SPARE -> "no spare can replace it, so its rack absorbs its ranges in " + delay;
            default -> "healing waits, because " + outage.reason().describe();
        };
    }

    private static long getRemainingSeconds(HealingStatus.Outage outage) {
        return Math.ceilDiv(outage.remainingDelay().toMillis(), 1000);
    }
}
