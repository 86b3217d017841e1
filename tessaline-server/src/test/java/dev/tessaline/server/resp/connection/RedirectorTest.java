package dev.tessaline.server.resp.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.server.resp.connection.Redirector.Effect;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.slots.HintHistory;
import dev.tessaline.server.resp.slots.ManualSlotHints;
import dev.tessaline.server.resp.slots.RedirectPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection of a cluster client, without sockets and in simulated time. */
class RedirectorTest {
    private static final long MILLISECOND_NANOS = Duration.ofMillis(1).toNanos();
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long BUFFER_BYTES = 64 << 20;
    private static final List<String> KEYS =
            IntStream.range(0, 600).mapToObj(index -> "key" + index).toList();

    private final ManualSlotHints node = new ManualSlotHints(0);
    private final RedirectPolicy policy = new RedirectPolicy();
    private final BufferBudget.Account account = new BufferBudget(BUFFER_BYTES, 1).openAccount();
    private final Redirector redirector = new Redirector(() -> node.hints, new ClientHandover(), policy, account);
    private final List<String> initialKeys = listLocalKeys();
    private final Queue<TestCommand> unanswered = new ArrayDeque<>();
    private long commandCount;
    private long nowNanos;

    /** No two commands have the same arguments, so none counts as a repetition. */
    private final class TestCommand implements Redirector.DataCommand {
        final long sequenceNumber = commandCount++;
        final boolean write;
        final List<String> keys;
        /** Null if the command has run. */
        String error;
        /** When its client has certainly read the reply. */
        long readNanos = Long.MAX_VALUE;

        TestCommand(boolean write, List<String> keys) {
            this.write = write;
            this.keys = keys;
        }

        boolean isRedirected() {
            return error != null && error.startsWith("MOVED ");
        }

        boolean isRefused() {
            return error != null && error.startsWith("NOTREADY ");
        }

        NodeAddress getTarget() {
            return NodeAddress.parse(error.substring(error.lastIndexOf(' ') + 1));
        }

        List<Integer> listSlots() {
            return keys.stream().map(RedirectorTest::computeSlot).distinct().toList();
        }

        @Override
        public long getSequenceNumber() {
            return sequenceNumber;
        }

        @Override
        public LongStream streamTokens() {
            return keys.stream().mapToLong(key -> KeyTokens.computeToken(key.getBytes(UTF_8)));
        }

        @Override
        public List<byte[]> getArguments() {
            return List.of(Long.toString(sequenceNumber).getBytes(UTF_8));
        }

        @Override
        public String toString() {
            return "%d: %s of %s got %s".formatted(sequenceNumber, write ? "write" : "read", keys, error);
        }
    }

    @BeforeEach
    void identifyClusterClient() {
        initialKeys.forEach(key -> runCommand(false, key));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void keepsItsInvariantsThroughRandomCommandsAndMaps(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> keys = Stream.concat(KEYS.stream().limit(12), Stream.of("{key0}a", "{key1}a"))
                .toList();
        List<TestCommand> redirected = new ArrayList<>();
        Set<TestCommand> withSettledTarget = new HashSet<>();
        Map<String, Integer> outcomeCounts = new HashMap<>();
        for (int step = 0; step < 6000; step++) {
            nowNanos += random.nextLong(4 * MILLISECOND_NANOS);
            if (step % 600 == 0) {
                // Multi-slot commands postpone redirects, so each round begins after a pause and without them.
                writeReplies();
                nowNanos += 11 * SECOND_NANOS;
            }
            if (step % 200 == 0) {
                changeRandomPeer(random);
            } else if (step % 200 == 60) {
                node.runTimers();
            }
            if (random.nextInt(3) == 0) {
                writeReplies();
            }
            int keyCount = step % 600 >= 300 && random.nextInt(5) == 0 ? random.nextInt(2, 4) : 1;
            TestCommand command = sendCommand(
                    random.nextBoolean(),
                    random.nextInt(4) == 0,
                    random.ints(keyCount, 0, keys.size()).mapToObj(keys::get).toArray(String[]::new));
            redirected.removeIf(earlier -> earlier.readNanos <= nowNanos);

            checkTarget(command);
            for (TestCommand earlier : redirected) {
                // A redirect that only follows an earlier one is protected until it is written.
                if (withSettledTarget.contains(earlier) || unanswered.contains(earlier)) {
                    checkOrder(earlier, command);
                }
            }
            if (command.isRefused()) {
                assertThat(redirected)
                        .as("the unread redirects before %s", command)
                        .anyMatch(earlier -> !Collections.disjoint(earlier.listSlots(), command.listSlots()));
            }
            if (command.isRedirected()) {
                redirected.add(command);
                if (node.hints.isSettledTarget(command.listSlots().getFirst(), command.getTarget())) {
                    withSettledTarget.add(command);
                }
            }
            String outcome = command.isRefused() ? "refused" : command.isRedirected() ? "redirected" : "served";
            outcomeCounts.merge(outcome + (command.listSlots().size() > 1 ? " multi-slot" : ""), 1, Integer::sum);
        }

        assertThat(outcomeCounts)
                .containsOnlyKeys("served", "redirected", "refused", "served multi-slot", "refused multi-slot");
        writeReplies();
        redirector.expireRedirects(nowNanos + SECOND_NANOS, true);
        assertThat(account.getUsedBytes()).isZero();
    }

    @Test
    void clientWithMultiSlotCommandsAndAPeriodicReloadGetsNoError() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> routedKeys = initialKeys;
        for (int millis = 1; millis <= 40_000; millis++) {
            if (millis % 3000 == 0) {
                setShare(1 + random.nextInt(2), random.nextInt(SlotReport.FULL_SHARE + 1));
                node.runTimers();
            }
            if (millis % 5000 == 0) {
                routedKeys = listLocalKeys();
            }

            assertThat(sendFleetCommand(random, routedKeys).error).isNull();
        }
    }

    /** The client's map comes from a node that has heard of a change first. */
    @Test
    void clientThatHasReloadedGetsNewTimeForItsNextReload() {
        SplittableRandom random = new SplittableRandom(1);
        String movedKey = joinNode().getFirst();
        runCommand(false, initialKeys.get(0), initialKeys.get(1));
        assertThat(runCommand(false, movedKey).error).isNull();
        List<String> routedKeys = listLocalKeys();
        for (int millis = 0; millis < 10_000; millis++) {
            sendFleetCommand(random, routedKeys);
        }
        writeReplies();

        assertThat(runCommand(false, movedKey).error).isNull();
    }

    @Test
    void clientWithMultiSlotCommandsAndNoReloadIsRedirectedAtARead() {
        List<String> movedKeys = joinNode();
        for (int second = 0; second < 12; second++) {
            assertThat(runCommand(false, movedKeys.get(0), movedKeys.get(1)).error)
                    .isNull();
            assertThat(runCommand(true, movedKeys.getFirst()).error).isNull();
            nowNanos += SECOND_NANOS;
        }

        assertThat(runCommand(false, movedKeys.getFirst()).error).startsWith("MOVED ");
    }

    @Test
    void unfitNodeRedirectsAClientWithMultiSlotCommandsOnlyAfterAFailure() {
        runCommand(false, initialKeys.get(0), initialKeys.get(1));
        setShare(0, 0);
        node.runTimers();
        assertThat(runCommand(true, initialKeys.getFirst()).error).isNull();

        policy.recordFailure();

        assertThat(runCommand(true, initialKeys.getFirst()).error).startsWith("MOVED ");
    }

    @Test
    void servesOnlyReadsAfterARedirectedReadOfASlotThatHasReturned() {
        String key = initialKeys.getFirst();
        setShare(0, 0);
        node.runTimers();
        assertThat(runCommand(false, key).error).startsWith("MOVED ");

        setShare(0, SlotReport.FULL_SHARE);

        assertThat(runCommand(false, key).error).isNull();
        assertThat(runCommand(true, key).error).startsWith("NOTREADY ");
    }

    @Test
    void redirectsOfOneSlotDoNotProlongTheRefusalsOfAnother() {
        List<String> movedKeys = joinNode();
        String first = movedKeys.get(0);
        String second = movedKeys.get(1);
        redirectWrite(first);
        redirectWrite(second);
        nowNanos += SECOND_NANOS / 2;
        assertThat(runCommand(true, second).error).startsWith("MOVED ");
        assertThat(runCommand(false, first, movedKeys.get(2)).error).startsWith("NOTREADY ");

        nowNanos += SECOND_NANOS / 2;

        assertThat(runCommand(false, first, movedKeys.get(2)).error).isNull();
        assertThat(runCommand(false, second, movedKeys.get(2)).error).startsWith("NOTREADY ");
    }

    @Test
    void servesAMultiSlotCommandOnAnotherKeyOfARedirectedSlot() {
        List<String> movedKeys = joinNode();
        redirectWrite(movedKeys.get(0));

        assertThat(runCommand(true, "{%s}a".formatted(movedKeys.get(0)), movedKeys.get(1)).error)
                .isNull();
    }

    @Test
    void servesAMultiSlotCommandOfALibraryThatAwaitsEachReply() {
        policy.setLibraryName("go-redis");
        List<String> movedKeys = joinNode();
        redirectWrite(movedKeys.get(0));

        assertThat(runCommand(true, movedKeys.get(0), movedKeys.get(1)).error).isNull();
    }

    @Test
    void refusesAMultiSlotWriteAfterARedirectedReadOnlyInAPipeline() {
        List<String> movedKeys = joinNode();
        assertThat(runCommand(false, movedKeys.get(0)).error).startsWith("MOVED ");
        assertThat(runCommand(true, movedKeys.get(0), movedKeys.get(1)).error).isNull();

        assertThat(sendCommand(false, true, movedKeys.get(0)).error).startsWith("MOVED ");

        assertThat(runCommand(true, movedKeys.get(0), movedKeys.get(1)).error).startsWith("NOTREADY ");
    }

    @Test
    void refusesAMultiSlotCommandAfterARedirectThatTheBuffersCannotRecord() {
        List<String> movedKeys = joinNode();
        redirectWrite(movedKeys.get(0));
        nowNanos += SECOND_NANOS;
        redirector.expireRedirects(nowNanos, false);
        account.reserve(BUFFER_BYTES);

        assertThat(runCommand(true, movedKeys.get(0)).error).startsWith("MOVED ");
        assertThat(account.getUsedBytes()).isEqualTo(BUFFER_BYTES);
        assertThat(runCommand(true, movedKeys.get(0), movedKeys.get(1)).error).startsWith("NOTREADY ");
        nowNanos += SECOND_NANOS;
        assertThat(runCommand(true, movedKeys.get(0), movedKeys.get(1)).error).isNull();
    }

    private void checkTarget(TestCommand command) {
        if (!command.isRedirected()) {
            return;
        }
        assertThat(command.listSlots()).as("the slots of %s", command).hasSize(1);
        int slot = command.listSlots().getFirst();
        assertThat(command.error).startsWith("MOVED " + slot + " ");
        assertThat(node.getMappedNode(slot))
                .as("the mapped node of %s", command)
                .isNotEqualTo(node.address);
        assertThat(command.getTarget()).as("the target of %s", command).isIn(listLivePeers());
    }

    private List<NodeAddress> listLivePeers() {
        return node.view.getMembers().stream()
                .filter(member -> node.view.getMissedPollCount(member.id()) < 3)
                .map(member -> member.address())
                .filter(address -> !address.equals(node.address) && !node.disconnectedPeers.contains(address))
                .toList();
    }

    /** A command must not run before a redirected one of its key, except in some cases in which that is a read. */
    private void checkOrder(TestCommand redirected, TestCommand later) {
        boolean canFollow =
                !node.getMappedNode(redirected.listSlots().getFirst()).equals(node.address)
                        && listLivePeers().contains(redirected.getTarget());
        boolean mayOvertakeRead = later.listSlots().size() > 1 || (!later.write && !canFollow);
        if (Collections.disjoint(redirected.keys, later.keys) || (!redirected.write && mayOvertakeRead)) {
            return;
        }
        assertThat(later.isRefused()
                        || (later.isRedirected() && later.getTarget().equals(redirected.getTarget())))
                .as("%s after %s", later, redirected)
                .isTrue();
    }

    /** Makes a peer healthy, silent, failed, disconnected or slow. */
    private void changeRandomPeer(SplittableRandom random) {
        int memberIndex = 1 + random.nextInt(2);
        NodeAddress address = node.view.getMembers().get(memberIndex).address();
        int state = random.nextInt(8);
        node.view.setMissedPollCount(memberIndex, state == 0 ? 1 : state == 1 ? 3 : 0);
        node.disconnectedPeers.remove(address);
        setShare(memberIndex, state == 2 ? 0 : SlotReport.FULL_SHARE);
        if (state == 3) {
            // The map does not show this until the timers have run.
            node.disconnectedPeers.add(address);
        }
    }

    private void setShare(int memberIndex, int share) {
        node.view.setSlotReport(memberIndex, new SlotReport(share, List.of()));
        node.updateMap();
    }

    /** Returns the keys that this node has lost. */
    private List<String> joinNode() {
        node.view.addMember(NodeState.NORMAL);
        node.updateMap();
        node.runTimers();
        List<String> keptKeys = listLocalKeys();
        return initialKeys.stream().filter(key -> !keptKeys.contains(key)).toList();
    }

    private void redirectWrite(String key) {
        nowNanos += 10 * MILLISECOND_NANOS;
        assertThat(runCommand(false, key).error).startsWith("MOVED ");
        assertThat(runCommand(true, key).error).startsWith("MOVED ");
    }

    /** Sends one command per millisecond, in pipelines of eight. Each tenth is a read of two keys. */
    private TestCommand sendFleetCommand(SplittableRandom random, List<String> routedKeys) {
        nowNanos += MILLISECOND_NANOS;
        if (unanswered.size() == 8) {
            writeReplies();
        }
        String key = routedKeys.get(random.nextInt(routedKeys.size()));
        if (commandCount % 10 == 0) {
            return sendCommand(false, false, key, KEYS.get(random.nextInt(KEYS.size())));
        }
        // Reads and writes have different keys, or the connection would be exempt for relying on their order.
        boolean write = random.nextBoolean();
        return sendCommand(write, false, write ? "{%s}%d".formatted(key, commandCount) : key);
    }

    private TestCommand runCommand(boolean write, String... keys) {
        TestCommand command = sendCommand(write, false, keys);
        writeReplies();
        return command;
    }

    private TestCommand sendCommand(boolean write, boolean hasLaterInput, String... keys) {
        TestCommand command = new TestCommand(write, List.of(keys));
        Effect singleKeyEffect = write ? Effect.WRITE : Effect.READ;
        Effect multiKeyEffect = write ? Effect.MULTI_KEY_WRITE : Effect.MULTI_KEY_READ;
        command.error = redirector.findRedirect(
                command,
                command.streamTokens().findFirst().orElseThrow(),
                keys.length == 1 ? singleKeyEffect : multiKeyEffect,
                unanswered.size(),
                hasLaterInput,
                nowNanos);
        unanswered.add(command);
        return command;
    }

    private void writeReplies() {
        while (!unanswered.isEmpty()) {
            TestCommand command = unanswered.remove();
            redirector.recordWrittenReply(command.sequenceNumber, nowNanos);
            command.readNanos = nowNanos + SECOND_NANOS;
        }
    }

    private List<String> listLocalKeys() {
        HintHistory history = node.hints.findHistory();
        return KEYS.stream().filter(key -> history.isLocal(computeSlot(key))).toList();
    }

    private static int computeSlot(String key) {
        return KeyTokens.computeSlot(key.getBytes(UTF_8));
    }
}
