package dev.tessaline.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Writes distinct keys through one stock client, and remembers the acknowledged ones. Confined to one thread at a time. */
final class ClientSession {
    private static final int KEYS_PER_ROUND = 100;

    private final String name;
    private final StockClient.Mode mode;
    private final StockClient client;
    private final List<String> acknowledgedKeys = new ArrayList<>();
    private int nextKeyIndex;
    private boolean readsEnabled = true;

    ClientSession(String libraryName, StockClient.Mode mode, StockClient client) {
        this.name = libraryName + ":" + mode;
        this.mode = mode;
        this.client = client;
    }

    interface ClusterChange {
        void apply() throws IOException, InterruptedException;
    }

    /** Runs every client while {@code change} is applied, and returns the first error of each client that had one. */
    static Map<ClientSession, String> collectErrorsDuring(List<ClientSession> sessions, ClusterChange change)
            throws Exception {
        Map<ClientSession, String> errors = new ConcurrentHashMap<>();
        AtomicBoolean changeFinished = new AtomicBoolean();
        List<Future<?>> runs = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (ClientSession session : sessions) {
                runs.add(executor.submit(() -> {
                    while (!changeFinished.get()) {
                        session.runRound().ifPresent(error -> errors.putIfAbsent(session, error));
                    }
                }));
            }
            try {
                change.apply();
            } finally {
                changeFinished.set(true);
            }
            for (Future<?> run : runs) {
                run.get();
            }
        }
        return errors;
    }

    /** Makes the rounds only write. */
    ClientSession disableReads() {
        readsEnabled = false;
        return this;
    }

    StockClient getClient() {
        return client;
    }

    boolean isClusterClient() {
        return mode != StockClient.Mode.PLAIN;
    }

    /** Writes and reads back new keys. Returns the first error of the library; a wrong answer fails the test. */
    Optional<String> runRound() {
        try {
            for (int count = 0; count < KEYS_PER_ROUND; count++) {
                String key = name + ":" + nextKeyIndex++;
                assertThat(client.set(key, createValue(key))).as(key).isEqualTo("OK");
                acknowledgedKeys.add(key);
                if (readsEnabled) {
                    checkValue(key);
                }
            }
            return Optional.empty();
        } catch (RuntimeException failure) {
            return Optional.of(name + ": " + failure);
        }
    }

    void checkAcknowledgedKeys() {
        assertThat(acknowledgedKeys).isNotEmpty();
        acknowledgedKeys.forEach(this::checkValue);
    }

    private void checkValue(String key) {
        assertThat(client.get(key)).as(key).isEqualTo(createValue(key));
    }

    private static String createValue(String key) {
        return "value of " + key;
    }

    @Override
    public String toString() {
        return name;
    }
}
