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

        assertThat(addSamples(Fitness.EQUAL, 6)).containsExactly(1, 4, 12, 24, 40, 56);
        assertThat(controller.hasFinishedStart()).isFalse();
        assertThat(addSamples(Fitness.EQUAL, 1)).containsExactly(64);
        assertThat(controller.hasFinishedStart()).isTrue();
    }

    @Test
    void newProcessOfAnIdleClusterTakesItsShareAtOnce() {
        controller = new ShareController(false);

        assertThat(addSamples(Fitness.IDLE, 1)).containsExactly(64);
    }

    @Test
    void processThatStaysSlowStillFinishesItsStart() {
        controller = new ShareController(false);

        assertThat(addSamples(Fitness.MUCH_SLOWER, 30)).containsOnly(0);
        assertThat(controller.hasFinishedStart()).isTrue();
    }

    @Test
    void pausesOfTwoSecondsChangeNothing() {
        for (int pause = 0; pause < 10; pause++) {
            assertThat(addSamples(Fitness.DISCONNECTED, 1)).containsOnly(64);
            assertThat(addSamples(Fitness.MUCH_SLOWER, 1)).containsOnly(64);
            assertThat(addSamples(Fitness.EQUAL, 1)).containsOnly(64);
        }
    }

    @Test
    void slowNodeGivesUpAllButOneSixtyFourthWithinSixSecondsAndTheRestInTheSeventh() {
        assertThat(addSamples(Fitness.MUCH_SLOWER, 6)).containsExactly(64, 64, 40, 40, 12, 1);
        assertThat(addSamples(Fitness.MUCH_SLOWER, 1)).containsExactly(0);
        assertThat(controller.isFailing()).isFalse();
    }

    @Test
    void farSlowerNodeGivesUpItsShareInOneStep() {
        assertThat(addSamples(Fitness.FAR_SLOWER, 3)).containsExactly(64, 64, 0);
    }

    @Test
    void nodeThatIsSlowOnlyUnderLoadRarelyTriesAgain() {
        int overloadedCount = 0;
        for (int second = 0; second < 3600; second++) {
            boolean overloaded = controller.getShare() > 8;
            controller.addSample(overloaded ? Fitness.MUCH_SLOWER : Fitness.EQUAL);
            overloadedCount += overloaded ? 1 : 0;
        }

        assertThat(overloadedCount).isBetween(20, 90);
    }

    @Test
    void nodeReturnsAsSoonAsEachPartitionHasHealed() {
        for (int partition = 0; partition < 10; partition++) {
            assertThat(addSamples(Fitness.DISCONNECTED, 20))
                    .startsWith(64, 64, 0)
                    .endsWith(0);
            assertThat(controller.isFailing()).isTrue();

            assertThat(addSamples(Fitness.IDLE, 1)).containsExactly(64);
            assertThat(controller.isFailing()).isFalse();
        }
    }

    @Test
    void nodeThatIsOnlySlowAfterAPartitionIsNotFailing() {
        addSamples(Fitness.DISCONNECTED, 20);

        assertThat(addSamples(Fitness.MUCH_SLOWER, 1)).containsExactly(0);
        assertThat(controller.isFailing()).isFalse();
    }

    @Test
    void overloadedPeersEndTheBackoff() {
        addSamples(Fitness.EQUAL, 60);
        addSamples(Fitness.MUCH_SLOWER, 7);

        assertThat(addSamples(Fitness.EQUAL, 2)).containsOnly(0);
        assertThat(addSamples(Fitness.MUCH_FASTER, 2)).containsExactly(1, 4);
    }

    /** Returns the share after each sample. */
    private List<Integer> addSamples(Fitness fitness, int count) {
        List<Integer> shares = new ArrayList<>();
        while (shares.size() < count) {
            controller.addSample(fitness);
            shares.add(controller.getShare());
        }
        return shares;
    }
}
