package dev.tessaline.core.health;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats quantities for operators. No quantity above zero is rounded to zero. */
public final class OperatorText {
    private static final int MAX_LISTED_NAME_COUNT = 5;
    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

    private OperatorText() {}

    /** Rounds to an integer, or to two significant digits below 10. */
    public static String formatNumber(double value) {
        return Math.abs(value) < 10
                ? new BigDecimal(value, new MathContext(2)).stripTrailingZeros().toPlainString()
                : String.format(Locale.ROOT, "%,.0f", value);
    }

    public static String formatShare(double fraction) {
        return formatNumber(fraction * 100) + "%";
    }

    public static String formatMillis(double millis) {
        return formatNumber(millis) + " ms";
    }

    public static String formatBytes(long sizeBytes) {
        double value = (double) sizeBytes;
        int unitIndex = 0;
        while (value >= 1000 && unitIndex < BYTE_UNITS.size() - 1) {
            value /= 1000;
            unitIndex++;
        }
        return formatNumber(value) + " " + BYTE_UNITS.get(unitIndex);
    }

    public static String formatSeconds(long seconds) {
        Duration duration = Duration.ofSeconds(seconds);
        if (duration.toHours() > 0) {
            return duration.toHours() + " h " + duration.toMinutesPart() + " min";
        }
        return duration.toMinutes() < 2 ? seconds + " s" : duration.toMinutes() + " min";
    }

    /** Lists the first few of {@code names}, and counts the others. */
    public static String formatNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return omittedCount <= 0
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MAX_LISTED_NAME_COUNT)) + " and " + omittedCount + " more";
    }
}
