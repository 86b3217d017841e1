package dev.tessaline.simulator.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    @Test
    void skipDelaysNearEventsAndRunsNoEventEarlyOrOutOfOrder() {
        Scheduler scheduler = new Scheduler();
        List<String> runs = new ArrayList<>();
        for (int dueSeconds : new int[] {500, 60, 3, 40, 105}) {
            scheduler.schedule(
                    Duration.ofSeconds(dueSeconds),
                    () -> runs.add(dueSeconds + " at " + scheduler.getTime().toSeconds()));
        }
        scheduler.schedule(Duration.ofSeconds(50), () -> runs.add("cancelled")).cancel();

        scheduler.skipTime(Duration.ofSeconds(100), Duration.ofSeconds(10));

        assertThat(runs).isEmpty();
        assertThat(scheduler.getTime()).isEqualTo(Duration.ofSeconds(100));
        scheduler.runFor(Duration.ofSeconds(1000));
        assertThat(runs).containsExactly("3 at 103", "40 at 110", "60 at 110", "105 at 110", "500 at 500");
    }
}
