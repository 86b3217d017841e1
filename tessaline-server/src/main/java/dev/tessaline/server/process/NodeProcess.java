package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.store.DiskFreshness;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.storage.directory.ProofDirectory;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.system.ThreadPlacement;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs a node until a signal, a leave or a removal stops it. After storage corruption it builds a new {@link
 * NodeRuntime} in the same JVM, which the peers see as a new process with an empty disk.
 */
public final class NodeProcess {
    private final NodeOptions options;
    private final EventLog log;
    private final ProcessLifecycle lifecycle;
    private final ProofDirectory proofs;
    private final Duration diskFailureTimeout;

    public NodeProcess(NodeOptions options) {
        this.options = options;
        this.log = new LoggingEventLog(options.getName());
        this.lifecycle = new ProcessLifecycle(options.getName());
        this.proofs = new ProofDirectory(
                options.getTuningOptions().getRestartOptions().getProofDirectory(), options.getName());
        Duration healingDelay = options.getTuningOptions()
                .createProtocolSettings(options.getMemoryBytes())
                .healing()
                .delay();
        // A shorter failure does not even stop the reads.
        this.diskFailureTimeout = Collections.max(List.of(DiskFreshness.PROOF_LIFETIME, healingDelay));
    }

    /** Returns after a clean stop, and throws if the node cannot start or its cluster rejects it. */
    public void runUntilStopped() throws IOException, InterruptedException {
        lifecycle.runBody(signal -> {
            // The lookup is repeated until it succeeds, which a signal must not wait for.
            CompletableFuture.anyOf(
                            signal, CompletableFuture.runAsync(options.getAddressOptions()::resolveListenAddress))
                    .join();
            findBackoff().ifPresent(backoff -> awaitBackoff(backoff, signal));
            boolean restartRequired = !signal.isDone();
            while (restartRequired) {
                restartRequired = runNode(signal);
            }
        });
    }

    private Optional<DiskFailureBackoff> findBackoff() {
        return proofs.findDiskFailureFile(options.getDataDirectory().toAbsolutePath())
                .map(file -> new DiskFailureBackoff(file, diskFailureTimeout));
    }

    private void awaitBackoff(DiskFailureBackoff backoff, CompletableFuture<StopCause> signal) {
        Duration delay = backoff.computeRemainingDelay(Instant.now());
        if (delay.isPositive()) {
            log.warn(
                    "the disk has failed in consecutive runs, so the start waits %d s for healing; if the disk is repaired, delete %s and restart"
                            .formatted(delay.toSeconds(), backoff.file()));
            var _ = signal.thenApply(_ -> true)
                    .completeOnTimeout(false, delay.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    /** Runs one {@link NodeRuntime}, and returns whether another must follow it. */
    private boolean runNode(CompletableFuture<StopCause> signal) throws IOException, InterruptedException {
        CompletableFuture<StopCause> stopCause = signal.copy();
        try (ResourceScope resources = new ResourceScope()) {
            NodeRuntime runtime = new NodeRuntime(
                    options, proofs::openProof, log, resources, stopCause::complete, lifecycle::haltProcess);
            runtime.watchDisk(diskFailureTimeout, failure -> {
                findBackoff().ifPresent(backoff -> backoff.recordExit(Instant.now()));
                lifecycle.haltProcess(failure);
            });
            resources.add(new ThreadPlacement(options.isSmallNode()));
            runtime.start();
            return switch (stopCause.join()) {
                case StopCause.Corruption(String message) -> {
                    log.warn(message + "; restarting to rebuild the data from the other replicas");
                    yield true;
                }
                case StopCause.ClusterReplacement cause ->
                    throw new IllegalStateException("a node cannot stop for " + cause);
                case StopCause.Rejection(String message) -> throw new ConfigurationException(message);
                case StopCause.Request(String message, boolean hasLeft) -> {
                    log.info(message + "; draining");
                    runtime.drain(hasLeft);
                    yield false;
                }
            };
        }
    }
}
