package dev.tessaline.simulator.disk;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.simulator.time.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The unsynced mutations of one session. Each sync commits those that were submitted before it started. */
final class MutationQueue {
    private static final double FAILED_MUTATION_EFFECT_PROBABILITY = 0.25;

    private final SimulatedDisk disk;
    private final Scheduler scheduler;
    private final EventLoop loop;
    private final LongSupplier nanoClock;
    private final RandomGenerator random;
    private final Queue<Mutation> unsynced = new ArrayDeque<>();
    private boolean closed;

    private record Mutation(Runnable effect, long deadlineNanos, Completion completion) {
        Mutation expire() {
            return new Mutation(
                    () -> {},
                    RecordStore.NO_DEADLINE,
                    _ -> completion.onComplete(StorageException.createDeadlineError()));
        }
    }

    MutationQueue(
            SimulatedDisk disk, Scheduler scheduler, EventLoop loop, LongSupplier nanoClock, RandomGenerator random) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.loop = loop;
        this.nanoClock = nanoClock;
        this.random = random;
    }

    int getUnsyncedCount() {
        return unsynced.size();
    }

    boolean hasPassed(long deadlineNanos) {
        return RecordStore.hasPassed(deadlineNanos, nanoClock.getAsLong());
    }

    void submitMutation(Runnable effect, Completion completion) {
        submitMutation(effect, RecordStore.NO_DEADLINE, completion);
    }

    void submitMutation(Runnable effect, long deadlineNanos, Completion completion) {
        if (!closed) {
            unsynced.add(new Mutation(effect, deadlineNanos, completion));
            if (unsynced.size() == 1) {
                startSync();
            }
        }
    }

    /** Submits a mutation that adds records, for which the reserved space does not pay. */
    void submitRecords(Runnable effect, Completion completion) {
        if (disk.isOnReserve()) {
            submitMutation(
                    () -> {},
                    _ -> completion.onComplete(new StorageException("no space for records on the simulated disk")));
        } else {
            submitMutation(effect, completion);
        }
    }

    void losePower() {
        closed = true;
        for (int count = random.nextInt(unsynced.size() + 1); count > 0 && !disk.isFull(); count--) {
            unsynced.remove().effect.run();
        }
        unsynced.clear();
    }

    private void startSync() {
        int mutationCount = unsynced.size();
        for (int index = 0; index < mutationCount; index++) {
            Mutation mutation = unsynced.remove();
            unsynced.add(hasPassed(mutation.deadlineNanos) ? mutation.expire() : mutation);
        }
        scheduler.schedule(disk.drawLatency(), () -> finishSync(mutationCount));
    }

    private void finishSync(int mutationCount) {
        for (int index = 0; index < mutationCount && !closed; index++) {
            Mutation mutation = unsynced.remove();
            StorageException failure = disk.drawMutationFailure();
            if (failure == null || random.nextDouble() < FAILED_MUTATION_EFFECT_PROBABILITY) {
                mutation.effect.run();
            }
            loop.execute(() -> mutation.completion.onComplete(failure));
        }
        if (!unsynced.isEmpty()) {
            startSync();
        }
    }
}
