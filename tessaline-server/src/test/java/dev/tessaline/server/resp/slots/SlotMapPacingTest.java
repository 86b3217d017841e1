package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.SlotReport;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlotMapPacingTest {
    @Test
    @ExpectedToFail(
            value =
                    "the control loop computes the map again whenever a peer's move progresses, which starves gossip on a small share of a core",
            withExceptions = AssertionError.class)
    void progressOfAPeerChangesTheMapOfALargeClusterOnlyEveryFewSeconds() {
        var node = new ManualSlotHints(0, 999);
        Set<SlotMap> maps = Collections.newSetFromMap(new IdentityHashMap<>());

        for (int step = 0; step < 20; step++) {
            node.view.setSlotReport(500, new SlotReport(SlotReport.FULL_SHARE, List.of(step, 100)));
            node.advanceClock(Duration.ofMillis(250));
            node.runTimers();
            maps.add(node.hints.findView().map());
        }

        assertThat(maps).hasSizeLessThanOrEqualTo(3);
    }
}
