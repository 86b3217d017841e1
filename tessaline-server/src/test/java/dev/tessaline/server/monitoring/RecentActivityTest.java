package dev.tessaline.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.process.SystemClock;
import org.junit.jupiter.api.Test;

class RecentActivityTest {
    @Test
    void streamedBytesIncludeRecordsAndFilesInBothDirections() {
        var metrics = new PrometheusMetrics();
        metrics.registerCounter("streaming_sent_bytes", "Sent records").add(1);
        metrics.registerCounter("streaming_received_bytes", "Received records").add(20);
        metrics.registerCounter("streaming_sent_file_bytes", "Sent files").add(300);
        metrics.registerCounter("streaming_received_file_bytes", "Received files")
                .add(4000);

        assertThat(new RecentActivity(metrics, new SystemClock()).readStreamedBytes())
                .isEqualTo(4321);
    }
}
