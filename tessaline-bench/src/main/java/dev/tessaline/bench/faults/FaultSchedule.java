package dev.tessaline.bench.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs delayed actions, such as the end of a fault, on the controlling thread. Its time advances only while it sleeps,
 * so the order of actions depends on the seed and not on how long each takes.
 */
final class FaultSchedule {
    /** A step that may block. */
    interface Action {
        void run() throws IOException, InterruptedException;
    }

    private record ScheduledAction(Duration time, String description, Action action) {}

    private final Queue<ScheduledAction> actions = new PriorityQueue<>(Comparator.comparing(ScheduledAction::time));
    private final Consumer<String> log;
    private Duration time = Duration.ZERO;

    FaultSchedule(Consumer<String> log) {
        this.log = log;
    }

    void runNow(String description, Action action) throws IOException, InterruptedException {
        log.accept(description);
        action.run();
    }

    void runAfter(Duration delay, String description, Action action) {
        actions.add(new ScheduledAction(time.plus(delay), description, action));
    }

    /** Sleeps for {@code duration}, running the actions that fall due. */
    void advanceBy(Duration duration) throws IOException, InterruptedException {
        Duration endTime = time.plus(duration);
        while (!actions.isEmpty() && actions.element().time().compareTo(endTime) <= 0) {
            runNextAction();
        }
        sleepUntil(endTime);
    }

    void runRemainingActions() throws IOException, InterruptedException {
        while (!actions.isEmpty()) {
            runNextAction();
        }
    }

    private void runNextAction() throws IOException, InterruptedException {
        ScheduledAction next = actions.remove();
        sleepUntil(next.time());
        runNow(next.description(), next.action());
    }

    private void sleepUntil(Duration endTime) throws InterruptedException {
        Thread.sleep(endTime.minus(time));
        time = endTime;
    }
}
