package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.LatencyTarget;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of a run whose latency has a target. A miss is printed and does not fail the run, since it depends on the machine. */
final class LatencyEvents {
    /** The worst second of an event should have at most this p99, or twice the steady one. */
    private static final double MAX_P99_MILLIS = 10;

    private record Event(String name, LatencyTarget target, double startSeconds) {}

    private record EndedEvent(Event event, double endSeconds) {}

    private final LoadGenerator generator;
    private final List<EndedEvent> endedEvents = new ArrayList<>();
    private @Nullable Event openEvent;

    LatencyEvents(LoadGenerator generator) {
        this.generator = generator;
    }

    /** Ends the previous event, if any. */
    void beginEvent(String name, LatencyTarget target) {
        endEvent();
        openEvent = new Event(name, target, generator.getElapsedSeconds());
    }

    boolean hasOpenEvent() {
        return openEvent != null;
    }

    void endEvent() {
        if (openEvent != null) {
            endedEvents.add(new EndedEvent(openEvent, generator.getElapsedSeconds()));
            openEvent = null;
        }
    }

    /** Prints the events that have ended since the last call. */
    void printResults(LatencySummary steady) {
        Timeline timeline = generator.getTimeline();
        for (EndedEvent ended : endedEvents) {
            Event event = ended.event();
            // The interval in which the event ended may not have been sampled yet.
            double endSeconds =
                    Math.min(ended.endSeconds(), timeline.points().getLast().seconds());
            System.out.printf(
                    "RESULT %s: %s%n",
                    event.name(), event.target().formatResult(timeline, event.startSeconds(), endSeconds, steady));
            System.out.println(formatSummary(event, timeline, endSeconds, steady));
        }
        endedEvents.clear();
    }

    /** Describes what clients saw of {@code event}, from its first second on. */
    private static String formatSummary(Event event, Timeline timeline, double endSeconds, LatencySummary steady) {
        List<Double> p99s = timeline.splitIntoWindows(event.startSeconds(), endSeconds, 1).stream()
                .map(window -> window.latency().count() == 0
                        ? LatencySummary.FAILED
                        : window.latency().p99Millis())
                .toList();
        double limitMillis = Math.max(MAX_P99_MILLIS, 2 * steady.p99Millis());
        double worstMillis = p99s.stream().max(Double::compare).orElse(0.0);
        long failureCount =
                timeline.mergePoints(event.startSeconds(), endSeconds).failureCount();
        return "SUMMARY %s: failed %d, worst p99 %s in second %d, %d of %d s above the limit: %s"
                .formatted(
                        event.name(),
                        failureCount,
                        LatencySummary.formatPercentile("%.1f ms", worstMillis),
                        p99s.indexOf(worstMillis),
                        p99s.stream().filter(p99 -> p99 > limitMillis).count(),
                        p99s.size(),
                        failureCount == 0 && worstMillis <= limitMillis ? "met" : "MISSED");
    }
}
