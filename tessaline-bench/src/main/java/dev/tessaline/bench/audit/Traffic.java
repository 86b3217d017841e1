package dev.tessaline.bench.audit;

import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.checker.hash.RandomHashCommands;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A group of client threads that move between random nodes. Confined to the controlling thread. */
final class Traffic {
    private static final int PIPELINES_PER_CONNECTION = 100;
    private static final int HASH_CLIENT_COUNT = 6;
    private static final Duration MAX_HASH_DELAY = Duration.ofMillis(40);
    private static final int KEYS_PER_BATCH = 200;
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_RACE_DELAY = Duration.ofMillis(4);
    private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(60);
    private static final int FILLER_VALUE_BYTES = 32 << 10;

    /** The largest logs of one rack, if that has two nodes with the default memory. */
    private static final long EVICTION_BYTES = 672L << 20;

    /** What a client does with one connection. */
    private interface Session {
        void runOn(NodeAddress address) throws IOException, InterruptedException;
    }

    private final Recording recording;
    private final Supplier<List<NodeAddress>> addresses;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopping;

    /** The client threads call {@code addresses} before each connection. */
    Traffic(Recording recording, Supplier<List<NodeAddress>> addresses) {
        this.recording = recording;
        this.addresses = addresses;
    }

    /** Writes the preloaded keys, then starts the clients of the ordinary mix and a scanner. */
    void startStandardClients(int bulkKeyCount, CommandMix mix) throws IOException, InterruptedException {
        runBatches(CommandMix.PRELOADED_KEYS, key -> CommandMix.createSet(List.of(key)));
        RetiredKeys.retireKeys(this);
        RacedKeys.raceAndDeleteKeys(this);
        BulkKeys bulkKeys = new BulkKeys(recording, bulkKeyCount);
        runBatches(bulkKeys.getKeys(), bulkKeys::createFirstWrite);
        ConditionalMix conditionalMix = new ConditionalMix(recording, mix);
        runBatches(ConditionalMix.QUIET_KEYS, conditionalMix::createPlainSet);
        evictLoggedRecords();
        startConditionalClients(conditionalMix);
        startClients(1, Duration.ofMillis(500), mix::createBatchPipeline);
        startClients(6, Duration.ofMillis(25), bulkKeys::createPipeline);
        startClients(2, Duration.ofMillis(25), () -> RetiredKeys.createPipeline(recording));
        startClients(32, Duration.ofMillis(25), mix::createPipeline);
        startClients(2, Duration.ofMillis(150), mix::createChurnPipeline);
        KeyListings listings = new KeyListings(recording);
        startThread(address -> {
            if (listings.continueScan(address)) {
                Thread.sleep(Duration.ofSeconds(3));
            }
        });
    }

    /** The clients send nothing until the cluster {@linkplain Recording#hasConditionalWrites has conditional writes}. */
    void startConditionalClients(ConditionalMix mix) {
        startClients(
                16, Duration.ofMillis(25), () -> recording.hasConditionalWrites() ? mix.createPipeline() : List.of());
        for (int index = 0; index < HASH_CLIENT_COUNT; index++) {
            startThread(this::runHashSession);
        }
    }

    void startClients(int clientCount, Duration delay, Supplier<List<DataCommand>> source) {
        for (int index = 0; index < clientCount; index++) {
            startThread(address -> {
                try (RecordingClient client = new RecordingClient(recording, address)) {
                    for (int count = 0; count < PIPELINES_PER_CONNECTION && !stopping; count++) {
                        client.runPipeline(source);
                        Thread.sleep(delay);
                    }
                }
            });
        }
    }

    void stopClients() throws InterruptedException {
        stopping = true;
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** Sends each pipeline once, after a short random delay. All their calls are recorded as concurrent. */
    void racePipelines(List<List<DataCommand>> pipelines) throws InterruptedException {
        Phaser callsStarted = new Phaser(pipelines.size());
        List<Thread> senders = pipelines.stream()
                .map(pipeline -> Thread.ofPlatform().start(() -> sendRacingPipeline(pipeline, callsStarted)))
                .toList();
        for (Thread sender : senders) {
            sender.join();
        }
    }

    /** Repeats the reports of the {@link RacedKeys}, then reads every key that a command in {@code source} tried to write, and the hash keys of this recording. */
    void readBackKeys(Recording source) throws IOException, InterruptedException {
        RacedKeys.repeatHeldReports(this, source);
        List<String> keys = source.getCalls().stream()
                .filter(call -> !call.isRead())
                .map(call -> call.access().key())
                .distinct()
                .toList();
        recording.logEvent("read back %d keys".formatted(keys.size()));
        readKeys(keys);
        for (HashKeys.HashKey key : recording.getHashKeys().getKeys()) {
            Polling.waitUntil("key %s is read".formatted(key.name()), BATCH_TIMEOUT, () -> {
                try (HashClient client = new HashClient(recording, chooseAddress())) {
                    return client.runPipeline(key, RandomHashCommands.createReads());
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }

    void readKeys(List<String> keys) throws IOException, InterruptedException {
        runBatches(keys, key -> DataCommand.createGet(List.of(key)));
    }

    /** Sends the command of each key until it succeeds. */
    void runBatches(List<String> keys, Function<String, DataCommand> factory) throws IOException, InterruptedException {
        for (List<String> batch :
                keys.stream().gather(Gatherers.windowFixed(KEYS_PER_BATCH)).toList()) {
            Polling.waitUntil("the batch from key %s succeeds".formatted(batch.getFirst()), BATCH_TIMEOUT, () -> {
                try (RecordingClient client = new RecordingClient(recording, chooseAddress())) {
                    return client.runPipeline(() -> batch.stream().map(factory).toList());
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }

    /** A log grows to six times its size in memory before a record leaves it, so without this most faults would find empty tables. */
    private void evictLoggedRecords() throws IOException, InterruptedException {
        List<String> keys = IntStream.range(0, 128)
                .mapToObj(index -> "audit:filler:" + index)
                .toList();
        for (long writtenBytes = 0;
                writtenBytes < EVICTION_BYTES;
                writtenBytes += (long) keys.size() * FILLER_VALUE_BYTES) {
            runBatches(keys, key -> DataCommand.createSet(Map.of(key, CommandMix.createValue(FILLER_VALUE_BYTES))));
        }
    }

    private void runHashSession(NodeAddress address) throws IOException, InterruptedException {
        try (HashClient client = new HashClient(recording, address)) {
            for (int count = 0; count < PIPELINES_PER_CONNECTION && !stopping; count++) {
                if (recording.hasConditionalWrites()) {
                    client.runRandomPipeline();
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_HASH_DELAY.toMillis()));
            }
        }
    }

    private void sendRacingPipeline(List<DataCommand> pipeline, Phaser callsStarted) {
        try (RecordingClient client = new RecordingClient(recording, chooseAddress())) {
            client.runPipeline(() -> {
                callsStarted.arriveAndAwaitAdvance();
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_RACE_DELAY.toNanos()));
                return pipeline;
            });
        } catch (IOException exception) {
            callsStarted.forceTermination();
            recording.addViolation("a racing client failed: " + exception);
        }
    }

    private void startThread(Session session) {
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            try {
                repeatSession(session);
            } catch (InterruptedException | RuntimeException exception) {
                recording.addViolation("a client failed: " + exception);
            }
        }));
    }

    private void repeatSession(Session session) throws InterruptedException {
        while (!stopping) {
            try {
                session.runOn(chooseAddress());
            } catch (IOException _) {
                Thread.sleep(RECONNECT_DELAY);
            }
        }
    }

    private NodeAddress chooseAddress() {
        List<NodeAddress> current = addresses.get();
        return current.get(ThreadLocalRandom.current().nextInt(current.size()));
    }
}
