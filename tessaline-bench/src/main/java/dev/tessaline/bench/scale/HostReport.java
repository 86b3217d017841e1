package dev.tessaline.bench.scale;

import com.google.gson.Gson;
import java.util.List;
import java.util.Map;

/**
 * What one host saw during one step. Times are milliseconds since the Unix epoch.
 *
 * @param marks when the host did or saw something, such as {@link #HEALED}
 * @param events by log message, when the host's steady nodes logged it
 * @param ownershipRatio the largest share of the ring over the mean share in that rack; 0 except on the first host
 */
record HostReport(
        String step,
        long startMillis,
        int memberCount,
        Map<String, Long> marks,
        Map<String, Occurrences> events,
        List<NodeMetrics> nodes,
        double ownershipRatio) {
    static final String LAUNCHED = "launched";
    static final String KILLED = "killed";
    static final String HEALED = "healed";
    static final String READY = "ready";
    static final Gson GSON = new Gson();

    /** The occurrences of one log message. */
    record Occurrences(long firstMillis, long lastMillis, int count) {
        Occurrences merge(Occurrences other) {
            return new Occurrences(
                    Math.min(firstMillis, other.firstMillis),
                    Math.max(lastMillis, other.lastMillis),
                    count + other.count);
        }
    }

    /**
     * One member at the end of the step.
     *
     * @param steady whether one process ran throughout the step, with no fault of its own links
     * @param values the metrics at the end
     * @param increases how much each grew during {@code elapsedSeconds}
     */
    record NodeMetrics(
            String name,
            boolean steady,
            String tokenMapDigest,
            double elapsedSeconds,
            Map<Metric, Double> values,
            Map<Metric, Double> increases) {
        double getValue(Metric metric) {
            return values.getOrDefault(metric, 0.0);
        }

        double getIncrease(Metric metric) {
            return increases.getOrDefault(metric, 0.0);
        }

        double getRate(Metric metric) {
            return getIncrease(metric) / elapsedSeconds;
        }
    }
}
