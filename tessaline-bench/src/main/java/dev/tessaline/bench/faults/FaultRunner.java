package dev.tessaline.bench.faults;

import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.resp.RespDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Applies rounds of overlapping faults while clients send checked load to every node, the faulty ones included. After
 * each round the faults stop, and the cluster must finish every move and serve without errors again. The seed fixes the
 * sequence of faults and their targets. Confined to the controlling thread.
 */
public final class FaultRunner {
    private static final int FAULTS_PER_ROUND = 12;
    private static final int MAX_GAP_MILLIS = 10_000;
    /** Moves of little data take only seconds, so the next fault follows a membership change closely. */
    private static final int MAX_GAP_AFTER_MOVE_MILLIS = 3_000;

    private static final Duration AVAILABILITY_CHECK_DURATION = Duration.ofSeconds(2);

    /**
     * The extent of a run.
     *
     * @param duration no fault starts after this time
     * @param settleTimeout the time that the cluster gets to finish its moves after a round
     */
    public record Settings(
            List<FaultKind> kinds, long seed, Duration duration, Pacing pacing, Duration settleTimeout) {}

    private final Settings settings;
    private final Testbed testbed;
    private final RespDriver driver;
    private final LoadGenerator generator;
    private final RandomGenerator random;
    private final FaultSchedule schedule = new FaultSchedule(this::printEvent);
    private final List<FaultKind> upcomingKinds = new ArrayList<>();
    private final Map<FaultKind, Integer> faultCounts = new EnumMap<>(FaultKind.class);
    private final List<String> problems = new ArrayList<>();
    private final int initialNodeCount;

    public FaultRunner(Settings settings, Testbed testbed, RespDriver driver, LoadGenerator generator) {
        this.settings = settings;
        this.testbed = testbed;
        this.driver = driver;
        this.generator = generator;
        this.random = new SplittableRandom(settings.seed());
        this.initialNodeCount = testbed.getCluster().getNodes().size();
    }

    /**
     * Runs until the duration has passed or a violation is found, and returns the failed availability checks. Throws
     * IllegalStateException if the cluster does not settle.
     */
    public List<String> runRounds() throws IOException, InterruptedException {
        printEvent("seed " + settings.seed());
        double endSeconds = generator.getElapsedSeconds() + settings.duration().toSeconds();
        for (int roundNumber = 1; shouldContinue(endSeconds); roundNumber++) {
            generator.startLoad(settings.pacing());
            try {
                runRound(endSeconds);
            } finally {
                generator.stopLoad("round " + roundNumber);
            }
            checkAvailability(roundNumber);
        }
        printEvent("faults injected: " + faultCounts);
        return List.copyOf(problems);
    }

    private void runRound(double endSeconds) throws IOException, InterruptedException {
        FaultRound round = new FaultRound(testbed, random, schedule, initialNodeCount);
        for (int count = 0; count < FAULTS_PER_ROUND && shouldContinue(endSeconds); count++) {
            FaultKind kind = chooseKind();
            if (round.injectFault(kind)) {
                faultCounts.merge(kind, 1, Integer::sum);
                driver.setHosts(testbed.getCluster().getClientAddresses());
            }
            boolean move = kind == FaultKind.JOIN || kind == FaultKind.LEAVE;
            schedule.advanceBy(Duration.ofMillis(random.nextInt(move ? MAX_GAP_AFTER_MOVE_MILLIS : MAX_GAP_MILLIS)));
        }
        schedule.runRemainingActions();
        double faultEndSeconds = generator.getElapsedSeconds();
        round.waitUntilSettled(settings.settleTimeout());
        driver.setHosts(testbed.getCluster().getClientAddresses());
        printEvent("settled after %.1f s with %s"
                .formatted(
                        generator.getElapsedSeconds() - faultEndSeconds,
                        testbed.getCluster().getNodes()));
    }

    private void checkAvailability(int roundNumber) throws InterruptedException {
        PhaseResult phase =
                generator.runPhase("after round " + roundNumber, settings.pacing(), AVAILABILITY_CHECK_DURATION);
        if (phase.failureCount() > 0) {
            problems.add("requests failed on the settled cluster %s: %s".formatted(phase.name(), phase.failures()));
        }
    }

    private boolean shouldContinue(double endSeconds) {
        return generator.getElapsedSeconds() < endSeconds
                && generator.getViolations().isEmpty();
    }

    /** Draws without replacement, so that even a short run has many kinds. */
    private FaultKind chooseKind() {
        if (upcomingKinds.isEmpty()) {
            upcomingKinds.addAll(settings.kinds());
            Collections.shuffle(upcomingKinds, random);
        }
        return upcomingKinds.removeLast();
    }

    /** Prints the time both as in the nodes' logs and as in the history. */
    private void printEvent(String description) {
        System.out.printf(
                "%tT.%<tL %8.3f s  %s%n", System.currentTimeMillis(), generator.getElapsedSeconds(), description);
    }
}
