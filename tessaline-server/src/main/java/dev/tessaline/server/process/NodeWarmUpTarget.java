package dev.tessaline.server.process;

import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes a {@link ScratchCluster} through two joins, a leave, a restart, pauses and a stop. Confined to the warm-up thread. */
final class NodeWarmUpTarget implements WarmUp.Target {
    private static final int RESTART_STEP = 2;

    /** The scratch cluster must not take the last disk space from the real writes. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    /** The warm-up ends after this many consecutive steps in which the compilers were mostly idle. */
    private static final int REQUIRED_IDLE_STEP_COUNT = 3;

    private static final long MAX_IDLE_COMPILATION_MILLIS = WarmUp.STEP_DURATION.toMillis() / 4;

    private final Path directory;
    private final ToLongFunction<File> freeBytesReader;
    private @Nullable ScratchCluster cluster;
    private long initialCompilationMillis;
    private int idleStepCount;

    /** Deletes {@code directory}, which holds the files of a warm-up that was killed. */
    NodeWarmUpTarget(Path directory, ToLongFunction<File> freeBytesReader) throws IOException {
        this.directory = directory;
        this.freeBytesReader = freeBytesReader;
        Directories.deleteRecursively(directory);
    }

    @Override
    public WarmUpClient start(ResourceScope resources, Consumer<Throwable> failureHandler)
            throws IOException, InterruptedException {
        resources.add(() -> {
            cluster = null;
            Directories.deleteRecursively(directory);
        });
        checkFreeSpace();
        cluster = resources.add(new ScratchCluster(directory, failureHandler));
        cluster.start();
        WarmUpClient client = resources.add(WarmUpClient.createForNodes(cluster.getAddresses(), cluster.getPassword()));
        cluster.addJoiners();
        return client;
    }

    @Override
    public void beginStep(int step) throws IOException {
        ScratchCluster started = Objects.requireNonNull(cluster);
        initialCompilationMillis = getCompilationMillis();
        if (step == RESTART_STEP) {
            started.restartFounder();
        }
        started.pauseNode(step);
    }

    @Override
    public boolean endStep() throws IOException {
        boolean movesEnded = Objects.requireNonNull(cluster).advanceMoves();
        boolean idle = getCompilationMillis() - initialCompilationMillis <= MAX_IDLE_COMPILATION_MILLIS;
        idleStepCount = idle && movesEnded ? idleStepCount + 1 : 0;
        return idleStepCount >= REQUIRED_IDLE_STEP_COUNT;
    }

    private static long getCompilationMillis() {
        return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    }

    private void checkFreeSpace() throws IOException {
        long freeBytes =
                freeBytesReader.applyAsLong(Files.createDirectories(directory).toFile());
        if (freeBytes < MIN_FREE_BYTES) {
            throw new IOException("%s must have %d bytes free, got %d".formatted(directory, MIN_FREE_BYTES, freeBytes));
        }
    }
}
