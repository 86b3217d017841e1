package dev.tessaline.server.system;

import java.io.Closeable;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gives each data loop and the commit thread a CPU of its own, if the process has exactly that many, and lowers the priority of
 * background threads. On two CPUs it pins only the two loops, and on one it only lowers those priorities.
 *
 * <p>Without pinning, the kernel often queues two busy threads on one CPU for tens of milliseconds. With more CPUs it finds an idle one,
 * and other nodes may share the machine, which would all choose the same CPUs. See journal/thread-placement.md.
 */
public final class ThreadPlacement implements Closeable {
    private static final String COMMIT_THREAD_NAME = "storage-commit";
    private static final String DATA_LOOP_PREFIX = "data-";

    /** It starts the commit thread's writes, and would otherwise wait behind a data loop. */
    private static final String SYNC_THREAD_PREFIX = "storage-sync";

    /**
     * Threads that point reads and writes do not normally wait for. A SCAN does, and so do writes once the log is full, but the
     * waiting threads then leave them the CPU. The collector is not among them: if other processes starve it, every thread that
     * allocates stalls. The kernel truncates names to 15 bytes.
     */
    private static final List<String> BACKGROUND_PREFIXES = List.of(
            "rocksdb:",
            "storage-checkpo",
            "storage-compact",
            "storage-scan",
            "storage-load",
            "storage-file",
            "storage-export",
            "storage-mainten",
            "backup-");

    /** Compilers are background threads only after the first scans, because a node that starts under overload would stay cold. */
    private static final List<String> COMPILER_PREFIXES = List.of("C1 Compiler", "C2 Compiler");

    private static final int COLD_SCAN_COUNT = 30;

    /** With fewer, the commit thread gets no CPU of its own: several nodes on two CPUs would have all their data loops on one. */
    private static final int MIN_CPU_COUNT = 3;

    private static final long SCAN_INTERVAL_MILLIS = 1000;

    private final NativeThread mainThread = NativeThread.getMainThread();
    private final ScheduledExecutorService scanner = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("placement").daemon().factory());

    private final List<NativeThread> pinnedThreads;
    private final boolean pinsCommitThread;
    private long scanCount;

    /**
     * Places the threads of the only node that is open in this process. Its data loops must have started.
     *
     * @param smallNode whether the node is of a size at which several share their CPUs
     */
    public ThreadPlacement(boolean smallNode) {
        List<NativeThread> threads = NativeThread.listThreads();
        int[] cpus = mainThread.getCpus().stream().toArray();
        pinsCommitThread = cpus.length >= MIN_CPU_COUNT;
        // The commit thread gets the first CPU, which usually handles the most interrupts.
        List<NativeThread> busyThreads = (pinsCommitThread
                        ? Stream.of(COMMIT_THREAD_NAME, DATA_LOOP_PREFIX)
                        : Stream.of(DATA_LOOP_PREFIX))
                .flatMap(prefix ->
                        threads.stream().filter(thread -> thread.readName().startsWith(prefix)))
                .toList();
        // The JVM counts fewer processors under a CPU quota.
        boolean pinned = (pinsCommitThread || !smallNode)
                && cpus.length == busyThreads.size()
                && cpus.length == Runtime.getRuntime().availableProcessors();
        pinnedThreads = pinned ? busyThreads : List.of();
        if (pinned) {
            for (int index = 0; index < cpus.length; index++) {
                var cpu = new BitSet();
                cpu.set(cpus[index]);
                busyThreads.get(index).setCpus(cpu);
            }
        }
        if (pinned || (cpus.length < MIN_CPU_COUNT && !smallNode)) {
            var _ = scanner.scheduleWithFixedDelay(
                    this::placeOtherThreads, 0, SCAN_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** A new thread inherits the CPU of a pinned thread that starts it, and the JVM and RocksDB start threads on demand. */
    private void placeOtherThreads() {
        boolean warm = ++scanCount > COLD_SCAN_COUNT;
        BitSet allCpus = mainThread.getCpus();
        for (NativeThread thread : NativeThread.listThreads()) {
            if (!pinnedThreads.contains(thread) && !thread.equals(mainThread)) {
                String name = thread.readName();
                thread.setCpus(
                        pinsCommitThread && name.startsWith(SYNC_THREAD_PREFIX)
                                ? pinnedThreads.getFirst().getCpus()
                                : allCpus);
                if (BACKGROUND_PREFIXES.stream().anyMatch(name::startsWith)
                        || (warm && COMPILER_PREFIXES.stream().anyMatch(name::startsWith))) {
                    thread.lowerPriority();
                }
            }
        }
    }

    @Override
    public void close() {
        scanner.close();
    }
}
