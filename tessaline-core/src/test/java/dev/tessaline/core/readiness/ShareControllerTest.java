package dev.tessaline.core.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareControllerTest {
    private ShareController controller = new ShareController(true);

    @Test
    void newProcessGrowsIntoItsShareUnderLoad() {
        controller = new ShareController(false);

        assertThat(addSamples(RelativeLatency.EQUAL, 6)).containsExactly(1, 4, 12, 24, 40, 56);
        assertThat(controller.hasFinishedStart()).isFalse();
        assertThat(addSamples(RelativeLatency.EQUAL, 1)).containsExactly(64);
        assertThat(controller.hasFinishedStart()).isTrue();
    }

    @Test
    void newProcessOfAnIdleClusterTakesItsShareAtOnce() {
        controller = new ShareController(false);

        assertThat(addSamples(RelativeLatency.IDLE, 1)).containsExactly(64);
    }

    @Test
    void processThatStaysSlowStillFinishesItsStart() {
        controller = new ShareController(false);

        assertThat(addSamples(RelativeLatency.MUCH_SLOWER, 30)).containsOnly(0);
        assertThat(controller.hasFinishedStart()).isTrue();
    }

    @Test
    void pausesOfTwoSecondsChangeNothing() {
        for (int pause = 0; pause < 10; pause++) {
            assertThat(addSamples(RelativeLatency.DISCONNECTED, 1)).containsOnly(64);
            assertThat(addSamples(RelativeLatency.MUCH_SLOWER, 1)).containsOnly(64);
            assertThat(addSamples(RelativeLatency.EQUAL, 1)).containsOnly(64);
        }
    }

    @Test
    void slowNodeGivesUpAllButOneSixtyFourthWithinSixSecondsAndTheRestInTheSeventh() {
        assertThat(addSamples(RelativeLatency.MUCH_SLOWER, 6)).containsExactly(64, 64, 40, 40, 12, 1);
        assertThat(addSamples(RelativeLatency.MUCH_SLOWER, 1)).containsExactly(0);
        assertThat(controller.isFailing()).isFalse();
    }

    @Test
    void farSlowerNodeGivesUpItsShareInOneStep() {
        assertThat(addSamples(RelativeLatency.FAR_SLOWER, 3)).containsExactly(64, 64, 0);
    }

    @Test
    void nodeThatIsSlowOnlyUnderLoadRarelyTriesAgain() {
        int overloadedCount = 0;
        for (int second = 0; second < 3600; second++) {
            boolean overloaded = controller.getShare() > 8;
            controller.addSample(overloaded ? RelativeLatency.MUCH_SLOWER : RelativeLatency.EQUAL);
            overloadedCount += overloaded ? 1 : 0;
        }

        assertThat(overloadedCount).isBetween(20, 90);
    }

    @Test
    void nodeReturnsAsSoonAsEachPartitionHasHealed() {
        for (int partition = 0; partition < 10; partition++) {
            assertThat(addSamples(RelativeLatency.DISCONNECTED, 20))
                    .startsWith(64, 64, 0)
                    .endsWith(0);
            assertThat(controller.isFailing()).isTrue();

            assertThat(addSamples(RelativeLatency.IDLE, 1)).containsExactly(64);
            assertThat(controller.isFailing()).isFalse();
        }
    }

    @Test
    void nodeThatIsOnlySlowAfterAPartitionIsNotFailing() {
        addSamples(RelativeLatency.DISCONNECTED, 20);

        assertThat(addSamples(RelativeLatency.MUCH_SLOWER, 1)).containsExactly(0);
        assertThat(controller.isFailing()).isFalse();
    }

    @Test
    void overloadedPeersEndTheBackoff() {
        addSamples(RelativeLatency.EQUAL, 60);
        addSamples(RelativeLatency.MUCH_SLOWER, 7);

        assertThat(addSamples(RelativeLatency.EQUAL, 2)).containsOnly(0);
        assertThat(addSamples(RelativeLatency.MUCH_FASTER, 2)).containsExactly(1, 4);
    }

    /** Returns the share after each sample. */
    private List<Integer> addSamples(RelativeLatency relativeLatency, int count) {
        List<Integer> shares = new ArrayList<>();
        while (shares.size() < count) {
            controller.addSample(relativeLatency);
            shares.add(controller.getShare());
        }
        return shares;
    }
}
