package dev.tessaline.core.node.context;

import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.DataPlaneBarrier;
import java.util.ArrayList;
import java.util.List;

/** Waits for the pending writes of every data loop. Confined to the control loop. */
final class LoopBarrier implements DataPlaneBarrier {
    private final EventLoop controlLoop;
    private final List<LoopContext> dataLoops;
    private List<Runnable> waitingActions = new ArrayList<>();
    private int pendingLoopCount;

    LoopBarrier(EventLoop controlLoop, List<LoopContext> dataLoops) {
        this.controlLoop = controlLoop;
        this.dataLoops = dataLoops;
    }

    @Override
    public void runAfterPendingWrites(Runnable action) {
        waitingActions.add(action);
        startRoundIfIdle();
    }

    /** A round covers only the actions that were waiting when it began. */
    private void startRoundIfIdle() {
        if (pendingLoopCount > 0 || waitingActions.isEmpty()) {
            return;
        }
        List<Runnable> actions = waitingActions;
        waitingActions = new ArrayList<>();
        pendingLoopCount = dataLoops.size();
        for (LoopContext dataLoop : dataLoops) {
            dataLoop.environment()
                    .loop()
                    .execute(() -> dataLoop.store()
                            .writeAll(List.of(), _ -> controlLoop.execute(() -> completeLoop(actions))));
        }
    }

    private void completeLoop(List<Runnable> actions) {
        if (--pendingLoopCount == 0) {
            actions.forEach(Runnable::run);
            startRoundIfIdle();
        }
    }
}
