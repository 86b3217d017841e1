package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.config.Reloadable;
import java.io.Closeable;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Polls the files of secrets and certificates. It has its own thread, because their file system may block. */
final class CredentialReloader implements Closeable {
    private static final long POLL_INTERVAL_SECONDS = 1;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("credential-reload").factory());

    CredentialReloader(List<Reloadable<?>> credentials, EventLog log, Metrics metrics) {
        metrics.registerGauge(
                "credential_reload_failing",
                "1 while a changed secret or certificate file is invalid, so that its previous content is in use.",
                () -> credentials.stream().anyMatch(Reloadable::isOutdated) ? 1 : 0);
        var _ = thread.scheduleWithFixedDelay(
                () -> credentials.forEach(credential -> credential.reloadIfChanged(log)),
                POLL_INTERVAL_SECONDS,
                POLL_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
