package dev.tessaline.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.checker.conditional.KeyCall;
import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyHistory;
import dev.tessaline.checker.conditional.KeyReply;
import dev.tessaline.checker.conditional.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.SetParams;

/**
 * Clients that race with blind and conditional writes on a few keys, before and after the feature level rises. The only
 * error that they accept is the refusal of a conditional write below level 5.
 */
final class UpgradeClients implements AutoCloseable {
    private static final int CLIENTS_PER_NODE = 3;
    private static final int KEY_COUNT = 4;
    private static final int TIMEOUT_MILLIS = 10_000;

    /** The clients then move to other keys, which keeps each history short. */
    private static final int CALLS_PER_KEY_SET = 1000;

    /** Exceeds the sum of a key's increments, so that each number tells the SET that it stems from. */
    private static final long VALUE_DISTANCE = 10_000;

    private final Map<String, KeyHistory> histories = new ConcurrentHashMap<>();
    private final Map<NodeProcess, AtomicLong> incrementCounts = new ConcurrentHashMap<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicLong callCount = new AtomicLong();
    private final AtomicLong refusalCount = new AtomicLong();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopped;

    /** {@code node} must run this release, and must keep running. */
    void startClients(NodeProcess node) {
        incrementCounts.put(node, new AtomicLong());
        for (int index = 0; index < CLIENTS_PER_NODE; index++) {
            var random = new SplittableRandom(threads.size());
            threads.add(Thread.ofPlatform().start(() -> runClient(node, random)));
        }
    }

    long getRefusalCount() {
        return refusalCount.get();
    }

    /** Returns the lowest number of successful increments at any node. */
    long getMinIncrementCount() {
        return incrementCounts.values().stream()
                .mapToLong(AtomicLong::get)
                .min()
                .orElse(0);
    }

    void stopAndVerify() {
        close();
        histories.forEach((key, history) -> {
            Verdict verdict = history.checkLinearizability();
            assertThat(verdict.isLinearizable()).as("%s: %s", key, verdict).isTrue();
        });
        assertThat(failures).isEmpty();
    }

    @Override
    public void close() {
        stopped = true;
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runClient(NodeProcess node, SplittableRandom random) {
        try (var client = new Jedis(node.getAddress().host(), node.getAddress().port(), TIMEOUT_MILLIS)) {
            while (!stopped) {
                runRandomCommand(node, client, random);
            }
        } catch (JedisException e) {
            failures.add(node + ": " + e);
        }
    }

    private void runRandomCommand(NodeProcess node, Jedis client, SplittableRandom random) {
        long callNumber = callCount.incrementAndGet();
        String key = "key:%d:%d".formatted(callNumber / CALLS_PER_KEY_SET, random.nextInt(KEY_COUNT));
        String value = Long.toString(callNumber * VALUE_DISTANCE);
        KeyCommand set = KeyCommand.createSet(value);
        switch (random.nextInt(8)) {
            case 0 -> recordCall(node, key, set, () -> KeyReply.ofBoolean(client.set(key, value) != null));
            // Below level 5, two racing deletions can both count the key.
            case 1 ->
                recordCall(node, key, KeyCommand.DEL, () -> {
                    var _ = random.nextBoolean() ? client.del(key) : client.unlink(key);
                    return new KeyReply.Acknowledgement();
                });
            case 2 ->
                recordCall(
                        node,
                        key,
                        set.withNx(),
                        () -> KeyReply.ofBoolean(client.set(key, value, new SetParams().nx()) != null));
            case 3, 4, 5 ->
                recordCall(node, key, KeyCommand.createIncrement(1), () -> {
                    long sum = client.incr(key);
                    Objects.requireNonNull(incrementCounts.get(node)).incrementAndGet();
                    return new KeyReply.Numeric(sum);
                });
            default -> recordCall(node, key, KeyCommand.GET, () -> new KeyReply.Value(client.get(key)));
        }
    }

    private void recordCall(NodeProcess node, String key, KeyCommand command, Supplier<KeyReply> request) {
        KeyHistory history = histories.computeIfAbsent(key, _ -> new KeyHistory());
        KeyCall call = history.beginCall(command, node.getName());
        try {
            history.recordReply(call, request.get());
        } catch (JedisDataException e) {
            boolean conditional =
                    command.type() == KeyCommand.Type.INCRBY || command.condition() != KeyCommand.Condition.NONE;
            if (conditional && String.valueOf(e.getMessage()).contains("upgrade")) {
                history.recordRefusal(call);
                refusalCount.incrementAndGet();
            } else {
                failures.add("%s: %s of %s: %s".formatted(node, command, key, e.getMessage()));
            }
        }
    }
}
