package dev.tessaline.server.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up one host name in the background, and reports each change of its records. A failed lookup changes nothing.
 * Lookups happen only while the name is in use, and less often while its records stay the same. Thread-safe.
 */
final class HostRecords {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostRecords.class);
    private static final long MIN_REFRESH_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_REFRESH_NANOS = Duration.ofSeconds(8).toNanos();
    /** A lookup blocks in native code, for as long as the name server takes to time out. */
    private static final Executor LOOKUP_THREADS = Executors.newFixedThreadPool(
            8, Thread.ofPlatform().daemon().name("host-lookup-", 0).factory());

    private final String host;
    private final NameService nameService;
    private final List<Consumer<List<InetAddress>>> listeners = new ArrayList<>();
    private final CompletableFuture<Boolean> firstLookup = new CompletableFuture<>();
    private volatile List<InetAddress> records = List.of();
    private boolean lookupRunning;
    private boolean failing;
    private long refreshNanos = MIN_REFRESH_NANOS;
    private long lastLookupNanos = System.nanoTime() - MAX_REFRESH_NANOS;

    /** The blocking source of a name's records. */
    @FunctionalInterface
    interface NameService {
        InetAddress[] lookUpHost(String host) throws UnknownHostException;
    }

    HostRecords(String host, NameService nameService) {
        this.host = host;
        this.nameService = nameService;
    }

    /** Passes the present records to {@code listener}, and then each change. */
    synchronized void addListener(Consumer<List<InetAddress>> listener) {
        listeners.add(listener);
        listener.accept(records);
    }

    /** Starts the first lookup if necessary. The result completes once that has succeeded or failed. */
    CompletableFuture<?> getFirstLookup() {
        return firstLookup.isDone() ? firstLookup : refreshIfDue();
    }

    /** Starts a lookup if one is due. The result completes once the first lookup has succeeded or failed. */
    synchronized CompletableFuture<?> refreshIfDue() {
        if (!lookupRunning && System.nanoTime() - lastLookupNanos >= refreshNanos) {
            lookupRunning = true;
            LOOKUP_THREADS.execute(this::runLookup);
        }
        return firstLookup;
    }

    /** Shortens the time to the next lookup, because the records may be outdated. */
    synchronized void resetRefreshInterval() {
        refreshNanos = MIN_REFRESH_NANOS;
    }

    /** Only one lookup runs at a time, and no other code changes {@link #records} or {@link #failing}. */
    private void runLookup() {
        try {
            List<InetAddress> newRecords = List.of(nameService.lookUpHost(host));
            failing = false;
            if (!Set.copyOf(records).equals(Set.copyOf(newRecords))) {
                setRecords(newRecords);
            }
        } catch (UnknownHostException failure) {
            if (!failing) {
                LOGGER.warn(
                        "cannot resolve peer host {}; retrying, and keeping the addresses {}",
                        failure.getMessage(),
                        records);
            }
            failing = true;
        }
        finishLookup(!records.isEmpty());
        firstLookup.complete(true);
    }

    private synchronized void setRecords(List<InetAddress> newRecords) {
        records = newRecords;
        resetRefreshInterval();
        listeners.forEach(listener -> listener.accept(newRecords));
    }

    private synchronized void finishLookup(boolean hasRecords) {
        lookupRunning = false;
        lastLookupNanos = System.nanoTime();
        refreshNanos = hasRecords ? Math.min(2 * refreshNanos, MAX_REFRESH_NANOS) : MIN_REFRESH_NANOS;
    }
}
