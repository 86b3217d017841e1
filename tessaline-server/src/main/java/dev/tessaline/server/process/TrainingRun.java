package dev.tessaline.server.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Starts and stops a cluster, so that the JVM records the classes that a node loads. See bin/lib/class-cache.sh. */
public final class TrainingRun {
    /** Long enough for each periodic task of a node to run. */
    private static final Duration DURATION = Duration.ofMillis(3500);

    private TrainingRun() {}

    /** The only argument is a directory for the nodes' data. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (ScratchCluster cluster = new ScratchCluster(
                Path.of(arguments[0]), _ -> Runtime.getRuntime().halt(1))) {
            cluster.start();
            cluster.addJoiners();
            Thread.sleep(DURATION);
        }
    }
}
