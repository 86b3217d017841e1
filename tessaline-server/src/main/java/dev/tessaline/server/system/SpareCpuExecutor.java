package dev.tessaline.server.system;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongSupplier;

/**
 * Runs tasks on threads of a low priority, which yield most of a CPU to requests. Thread-safe.
 *
 * <p>Such a thread is slow while the CPUs are saturated, and cannot raise its priority without privileges. So tasks go to ordinary
 * threads unless CPU time was spare in the last interval. A thread inherits the priority, so tasks must not start shared threads.
 *
 * <p>The policy {@code SCHED_IDLE} would yield more. But beside a busy process such a thread runs about once per second, and every
 * other thread waits for it at each safepoint and for each lock that it holds.
 */
public final class SpareCpuExecutor implements Executor, AutoCloseable {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** A longer interval says little about the present. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final double MIN_SPARE_CPU_COUNT = 0.25;
    private static final ScopedValue<Boolean> LOW_PRIORITY = ScopedValue.newInstance();

    private final ThreadPoolExecutor lowPriorityThreads;
    private final ThreadPoolExecutor ordinaryThreads;
    private final LongSupplier clock;
    private final LongSupplier spareCpuNanos;
    private long sampleTimeNanos;
    private long sampledSpareNanos;
    private boolean cpuSpare;

    /** Runs up to {@code threadCount} tasks of each priority at once. The caller bounds the number of waiting tasks. */
    public SpareCpuExecutor(String threadName, int threadCount) {
        this(threadName, threadCount, System::nanoTime, SpareCpuTime::readNanos);
    }

    SpareCpuExecutor(String threadName, int threadCount, LongSupplier clock, LongSupplier spareCpuNanos) {
        this.lowPriorityThreads = DaemonPools.createPool(threadName, threadCount);
        this.ordinaryThreads = DaemonPools.createPool(threadName, threadCount);
        this.clock = clock;
        this.spareCpuNanos = spareCpuNanos;
        this.sampleTimeNanos = clock.getAsLong() - 2 * MAX_SAMPLE_NANOS;
    }

    /** Returns whether the caller is a task that runs with the low priority. */
    public static boolean hasLowPriority() {
        return LOW_PRIORITY.isBound();
    }

    @Override
    public void execute(Runnable task) {
        if (isCpuSpare()) {
            lowPriorityThreads.execute(
                    () -> ScopedValue.where(LOW_PRIORITY, true).run(() -> SpareCpuTime.runWithLowPriority(task)));
        } else {
            ordinaryThreads.execute(task);
        }
    }

    /** Waits for the submitted tasks. */
    @Override
    public void close() {
        ordinaryThreads.shutdown();
        lowPriorityThreads.close();
        ordinaryThreads.close();
    }

    /** Interrupts the running tasks, and does not wait. */
    public void shutdownNow() {
        ordinaryThreads.shutdownNow();
        lowPriorityThreads.shutdownNow();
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
