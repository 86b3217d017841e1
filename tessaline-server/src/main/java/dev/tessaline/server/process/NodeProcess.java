package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.storage.directory.ProofDirectory;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.system.ThreadPlacement;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node until a signal, a leave or a removal stops it. After storage corruption it builds a new {@link
 * NodeRuntime} in the same JVM, which the peers see as a new process with an empty disk.
 */
public final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final int FATAL_ERROR_EXIT_CODE = 70;

    private final NodeOptions options;
    private final EventLog log;
    private final CompletableFuture<StopCause> signal = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stoppedCleanly = new CompletableFuture<>();

    public NodeProcess(NodeOptions options) {
        this.options = options;
        this.log = new LoggingEventLog(options.getName());
    }

    /** Returns after a clean stop, and throws if the node cannot start or its cluster rejects it. */
    public void runUntilStopped() throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
        Runtime.getRuntime().addShutdownHook(new Thread(this::handleShutdown, "shutdown"));
        try {
            // The lookup is repeated until it succeeds, which a signal must not wait for.
            CompletableFuture.anyOf(
                            signal, CompletableFuture.runAsync(options.getAddressOptions()::resolveListenAddress))
                    .join();
            boolean restartRequired = !signal.isDone();
            while (restartRequired) {
                restartRequired = runNode();
            }
            log.info("stopped");
            stoppedCleanly.complete(true);
        } finally {
            stoppedCleanly.complete(false);
        }
    }

    /** Runs one {@link NodeRuntime}, and returns whether another must follow it. */
    private boolean runNode() throws IOException, InterruptedException {
        CompletableFuture<StopCause> stopCause = signal.copy();
        try (ResourceScope resources = new ResourceScope()) {
            var proofs = new ProofDirectory(
                    options.getTuningOptions().getRestartOptions().getProofDirectory(), options.getName());
            NodeRuntime runtime =
                    new NodeRuntime(options, proofs::openProof, log, resources, stopCause::complete, this::haltProcess);
            resources.add(new ThreadPlacement(options.isSmallNode()));
            runtime.start();
            return switch (stopCause.join()) {
                case StopCause.Corruption(String message) -> {
                    log.warn(message + "; restarting to rebuild the data from the other replicas");
                    yield true;
                }
                case StopCause.Rejection(String message) -> throw new ConfigurationException(message);
                case StopCause.Request(String message, boolean hasLeft) -> {
                    log.info(message + "; draining");
                    runtime.drain(hasLeft);
                    yield false;
                }
            };
        }
    }

    /** The JVM would exit with 128 plus the signal number, which supervisors treat as a failure. */
    private void handleShutdown() {
        signal.complete(new StopCause.Request("received a stop signal", false));
        if (stoppedCleanly.join()) {
            ProcessLog.flushAndHalt(0);
        }
    }

    /** After a violated invariant no state can be trusted, so the node ends as in a crash, which loses nothing. */
    private void haltProcess(Throwable error) {
        try {
            LOGGER.error("{}: fatal error", options.getName(), error);
        } finally {
            ProcessLog.flushAndHalt(FATAL_ERROR_EXIT_CODE);
        }
    }
}
