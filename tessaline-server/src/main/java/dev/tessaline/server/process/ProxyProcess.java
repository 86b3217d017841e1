package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.ProxyOptions;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Runs a proxy until a signal stops it, or its cluster rejects its settings. */
public final class ProxyProcess {
    private final ProxyOptions options;
    private final EventLog log;
    private final ProcessLifecycle lifecycle;

    public ProxyProcess(ProxyOptions options) {
        this.options = options;
        this.log = new LoggingEventLog(options.getName());
        this.lifecycle = new ProcessLifecycle(options.getName());
    }

    /** Returns after a clean stop, and throws if the proxy cannot start. */
    public void runUntilStopped() throws IOException, InterruptedException {
        lifecycle.runBody(signal -> {
            boolean restartRequired = true;
            while (restartRequired) {
                restartRequired = runProxy(signal);
            }
        });
    }

    /** Runs one {@link ProxyRuntime}, and returns whether another must follow it. */
    private boolean runProxy(CompletableFuture<StopCause> signal) throws IOException {
        CompletableFuture<StopCause> stopCause = signal.copy();
        try (ResourceScope resources = new ResourceScope()) {
            var runtime = new ProxyRuntime(options, log, resources, stopCause::complete, lifecycle::haltProcess);
            runtime.start();
            return switch (stopCause.join()) {
                case StopCause.Rejection(String message) -> throw new ConfigurationException(message);
                case StopCause.ClusterReplacement(String message) -> {
                    log.warn(message + "; closing all connections, and starting anew");
                    yield true;
                }
                default -> {
                    log.info("received a stop signal; draining");
                    runtime.drain();
                    yield false;
                }
            };
        }
    }
}
