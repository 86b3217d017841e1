package dev.tessaline.core.store;

/** Orders a state change that the control loop has published with the work of the data loops. */
@FunctionalInterface
public interface DataPlaneBarrier {
    /**
     * Runs {@code action} on the control loop once every write that a data loop submitted, or decided to submit, before
     * this call has completed. Actions run in call order.
     */
    void runAfterPendingWrites(Runnable action);
}
