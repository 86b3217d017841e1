package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Evaluates the example rules with Prometheus's own test tool, whose time starts at 0. */
@Tag("external")
class AlertRulesIT {
    @ParameterizedTest
    @CsvSource({"0, 35, false", "0, 37, true", "7200, 37, false", "7200, 39, true"})
    void backupIsOverdueAfter36HoursWithoutOne(
            int backupSeconds, int hours, boolean expectedFiring, @TempDir Path directory) throws Exception {
        Path testFile = Files.writeString(directory.resolve("test.yml"), """
                rule_files: ['%s']
                evaluation_interval: 5m
                tests:
                  - interval: 5m
                    input_series:
                      - {series: 'tessaline_last_backup_timestamp_seconds{instance="a"}', values: '%d+0x500'}
                      - {series: 'tessaline_last_backup_timestamp_seconds{instance="new"}', values: '0+0x500'}
                    promql_expr_test:
                      - expr: count(ALERTS{alertname="TessalineBackupOverdue", alertstate="firing"}) or vector(0)
                        eval_time: %dh
                        exp_samples: [{labels: '{}', value: %d}]
                """.formatted(
                        Path.of("../packaging/alerts.yml").toRealPath(), backupSeconds, hours, expectedFiring ? 1 : 0));

        assertThat(runProgram("promtool", "test", "rules", testFile).assertSuccess())
                .contains("SUCCESS");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TessalineClusterSilent           | up                                                       | 0   | 1
            TessalineClusterSilent           | tessaline_cluster_unavailable_ratio                      | 0   | 0
            TessalineRequestsWithoutMajority | tessaline_proxied_errors_per_second{cause="quorum"}     | 5   | 1
            TessalineRequestsWithoutMajority | tessaline_proxied_errors_per_second{cause="quorum"}     | 0   | 0
            TessalineOverloaded              | tessaline_proxied_errors_per_second{cause="overload"}   | 5   | 1
            TessalineReportsRefused          | tessaline_proxied_errors_per_second{cause="event_time"} | 5   | 1
            TessalineLatencyHigh             | tessaline_proxied_p99_seconds                            | 0.1 | 1
            """)
    void firesForASilentClusterAndForProxiedRequests(
            String alertName, String series, String value, int expectedCount, @TempDir Path directory)
            throws Exception {
        Path testFile = Files.writeString(directory.resolve("test.yml"), """
                rule_files: ['%s']
                tests:
                  - interval: 30s
                    input_series:
                      - {series: '%s', values: '%s+0x60'}
                    promql_expr_test:
                      - expr: count(ALERTS{alertname="%s", alertstate="firing"}) or vector(0)
                        eval_time: 20m
                        exp_samples: [{labels: '{}', value: %d}]
                """.formatted(
                        Path.of("../packaging/alerts.yml").toRealPath(), series, value, alertName, expectedCount));

        assertThat(runProgram("promtool", "test", "rules", testFile).assertSuccess())
                .contains("SUCCESS");
    }
}
