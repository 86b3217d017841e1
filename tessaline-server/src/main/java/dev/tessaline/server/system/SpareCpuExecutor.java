package dev.tessaline.server.system;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongSupplier;

/**
 * Runs tasks on threads of the policy {@code SCHED_IDLE}, which any request preempts at once. Thread-safe.
 *
 * <p>Such a thread hardly runs while the CPUs are saturated, and cannot leave its policy without privileges. So tasks go to ordinary
 * threads unless CPU time was spare in the last interval. A thread inherits the policy, so tasks must not start shared threads. See
 * "Spare CPU time" in journal/backup.md.
 */
public final class SpareCpuExecutor implements Executor, AutoCloseable {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** A longer interval says little about the present. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final double MIN_SPARE_CPU_COUNT = 0.25;
    private static final ScopedValue<Boolean> IDLE_POLICY = ScopedValue.newInstance();

    private final ThreadPoolExecutor idleThreads;
    private final ThreadPoolExecutor ordinaryThreads;
    private final LongSupplier clock;
    private final LongSupplier spareCpuNanos;
    private long sampleTimeNanos;
    private long sampledSpareNanos;
    private boolean cpuSpare;

    /** Runs up to {@code threadCount} tasks of each policy at once. The caller bounds the number of waiting tasks. */
    public SpareCpuExecutor(String threadName, int threadCount) {
        this(threadName, threadCount, System::nanoTime, SpareCpuTime::readNanos);
    }

    SpareCpuExecutor(String threadName, int threadCount, LongSupplier clock, LongSupplier spareCpuNanos) {
        this.idleThreads = DaemonPools.createPool(threadName, threadCount);
        this.ordinaryThreads = DaemonPools.createPool(threadName, threadCount);
        this.clock = clock;
        this.spareCpuNanos = spareCpuNanos;
        this.sampleTimeNanos = clock.getAsLong() - 2 * MAX_SAMPLE_NANOS;
    }

    /** Returns whether the caller is a task that runs with the idle policy. */
    public static boolean hasIdlePolicy() {
        return IDLE_POLICY.isBound();
    }

    @Override
    public void execute(Runnable task) {
        if (isCpuSpare()) {
            idleThreads.execute(
                    () -> ScopedValue.where(IDLE_POLICY, true).run(() -> SpareCpuTime.runWithIdlePolicy(task)));
        } else {
            ordinaryThreads.execute(task);
        }
    }

    /** Waits for the submitted tasks. */
    @Override
    public void close() {
        ordinaryThreads.shutdown();
        idleThreads.close();
        ordinaryThreads.close();
    }

    /** Interrupts the running tasks, and does not wait. */
    public void shutdownNow() {
        ordinaryThreads.shutdownNow();
        idleThreads.shutdownNow();
    }

    private synchronized boolean isCpuSpare() {
        long elapsedNanos = clock.getAsLong() - sampleTimeNanos;
        if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
            long spareNanos = spareCpuNanos.getAsLong();
            cpuSpare = elapsedNanos <= MAX_SAMPLE_NANOS
                    && (double) (spareNanos - sampledSpareNanos) >= MIN_SPARE_CPU_COUNT * (double) elapsedNanos;
            sampleTimeNanos += elapsedNanos;
            sampledSpareNanos = spareNanos;
        }
        return cpuSpare;
    }
}
