package dev.tessaline.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.load.LatencySummary;
import org.junit.jupiter.api.Test;

class FailedPercentileAdapterTest {
    @Test
    void reportKeepsAFailedPercentileWithoutANumber() {
        LatencySummary summary = new LatencySummary(100, 0.5, 2, LatencySummary.FAILED, 3);

        String json = RunOptions.GSON.toJson(summary);

        assertThat(json).contains("\"p99_millis\": 2.0", "\"p999_millis\": \"failed\"");
        assertThat(RunOptions.GSON.fromJson(json, LatencySummary.class)).isEqualTo(summary);
    }
}
