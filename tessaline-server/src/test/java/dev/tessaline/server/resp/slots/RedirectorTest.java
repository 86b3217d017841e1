package dev.tessaline.server.resp.slots;

import static dev.tessaline.server.resp.slots.SimulatedConnection.Outcome.DELAYED;
import static dev.tessaline.server.resp.slots.SimulatedConnection.Outcome.REDIRECTED;
import static dev.tessaline.server.resp.slots.SimulatedConnection.Outcome.REFUSED;
import static dev.tessaline.server.resp.slots.SimulatedConnection.Outcome.SERVED;
import static dev.tessaline.server.resp.slots.SimulatedConnection.computeSlot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientLibrary;
import dev.tessaline.server.resp.slots.SimulatedConnection.Command;
import dev.tessaline.server.resp.slots.SimulatedConnection.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedirectorTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final List<String> KEYS =
            IntStream.range(0, 600).mapToObj(index -> "key" + index).toList();

    private final ManualSlotHints node = new ManualSlotHints(0, 3);
    private final SimulatedConnection client = new SimulatedConnection(node);
    private final List<String> initialKeys = listLocalKeys();

    @ParameterizedTest
    @Tag("slow")
    @ValueSource(longs = {1, 2, 3, 4})
    void keepsItsInvariantsThroughRandomCommandsAndMaps(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> keys = Stream.concat(KEYS.stream().limit(40), Stream.of("{key0}a", "{key1}a"))
                .toList();
        List<Command> redirected = new ArrayList<>();
        Set<Outcome> singleSlotOutcomes = EnumSet.noneOf(Outcome.class);
        Set<Outcome> multiSlotOutcomes = EnumSet.noneOf(Outcome.class);
        for (int step = 0; step < 12_000; step++) {
            node.advanceClock(Duration.ofMillis(random.nextInt(12)));
            if (step % 1000 == 0) {
                // Multi-slot commands prevent redirects, so each round begins after a pause and without them.
                client.writeReplies();
                node.advanceClock(Duration.ofSeconds(11));
                node.setShare(0, step % 2000 == 0 ? 0 : 16);
            } else if (step % 250 == 0) {
                changeRandomMember(random);
            }
            if (random.nextInt(3) == 0) {
                client.writeReplies();
            }
            int keyCount = step % 1000 >= 600 && random.nextInt(5) == 0 ? random.nextInt(2, 4) : 1;
            Command command = client.sendCommand(
                    random.nextInt(8) == 0,
                    random.nextInt(4) == 0,
                    random.ints(keyCount, 0, keys.size()).mapToObj(keys::get).toArray(String[]::new));
            redirected.removeIf(earlier -> command.startNanos - earlier.writtenNanos >= SECOND.toNanos());

            redirected.stream()
                    .filter(earlier -> !Collections.disjoint(earlier.listSlots(), command.listSlots()))
                    .forEach(earlier -> assertThat(command.outcome == REFUSED || earlier.target.equals(command.target))
                            .as("%s after %s", command, earlier)
                            .isTrue());
            if (command.outcome == REDIRECTED) {
                checkTarget(command);
                redirected.add(command);
            }
            (command.listSlots().size() > 1 ? multiSlotOutcomes : singleSlotOutcomes).add(command.outcome);
        }

        assertThat(singleSlotOutcomes).contains(SERVED, REDIRECTED, DELAYED);
        assertThat(multiSlotOutcomes).containsExactly(SERVED, DELAYED, REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientWithAPeriodicReloadIsNeverRedirected(boolean sendsMultiSlotCommands) {
        SplittableRandom random = new SplittableRandom(1);
        List<String> routedKeys = initialKeys;
        for (int millis = 0; millis < 120_000; millis += 10) {
            node.advanceClock(Duration.ofMillis(10));
            if (random.nextInt(700) == 0) {
                node.setShare(1 + random.nextInt(2), random.nextInt(SlotReport.FULL_SHARE + 1));
            }
            if (millis % 5000 == 0) {
                routedKeys = listLocalKeys();
            }
            String key = routedKeys.get(random.nextInt(routedKeys.size()));

            assertThat(sendsMultiSlotCommands && millis % 100 == 0 ? client.runRead(key, "other") : client.runRead(key))
                    .isEqualTo(SERVED);
        }
    }

    @Test
    void redirectsOneCommandAfterTenSecondsAndAllOneSecondLater() {
        List<String> movedKeys = joinNode();

        assertThat(countSecondsUntilRedirect(() -> client.runRead(movedKeys.get(0))))
                .isEqualTo(10);
        assertThat(client.runRead(movedKeys.get(1))).isEqualTo(SERVED);
        node.advanceClock(SECOND);

        assertThat(movedKeys).allMatch(key -> client.runWrite(key) == REDIRECTED);
        assertThat(listLocalKeys()).allMatch(key -> client.runWrite(key) == SERVED);
    }

    @Test
    void firstRedirectPrefersAReadAtTheEndOfTheInput() {
        List<String> movedKeys = shedLoad();

        assertThat(client.runWrite(movedKeys.get(0))).isEqualTo(SERVED);
        assertThat(client.sendCommand(false, true, movedKeys.get(1)).outcome).isEqualTo(SERVED);
        assertThat(client.runRead(movedKeys.get(2))).isEqualTo(REDIRECTED);
    }

    @Test
    void redirectsAClientThatOnlyWrites() {
        List<String> movedKeys = shedLoad();
        assertThat(client.runWrite(movedKeys.get(0))).isEqualTo(SERVED);
        node.advanceClock(Duration.ofMillis(100));

        assertThat(client.runWrite(movedKeys.get(1))).isEqualTo(REDIRECTED);
    }

    /** The client's map comes from a node that has heard of a change first. */
    @Test
    void clientThatHasReloadedGetsNewTimeForItsNextReload() {
        String movedKey = joinNode().getFirst();
        assertThat(client.runRead(movedKey)).isEqualTo(SERVED);
        node.advanceClock(Duration.ofSeconds(20));

        assertThat(countSecondsUntilRedirect(() -> client.runRead(movedKey))).isEqualTo(10);
    }

    @Test
    void targetWithAnotherMapServesARedirectedCommand() {
        ManualSlotHints peer = new ManualSlotHints(1, 3);
        SimulatedConnection peerClient = new SimulatedConnection(peer);
        node.setShare(0, 0);
        node.advanceClock(SECOND);
        List<String> bouncingKeys = initialKeys.stream()
                .filter(key -> client.runCommand(true, key).target.equals(peer.address))
                .toList();

        assertThat(bouncingKeys).isNotEmpty().allMatch(key -> peerClient.runWrite(key) == SERVED);
    }

    /** The map settles after 3 s, and a redirect is due after 10 s. */
    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void flappingSlotsStartNoRedirect(int periodSeconds) {
        for (int count = 0; count < 20; count++) {
            node.setShare(1, count % 2 == 0 ? 0 : SlotReport.FULL_SHARE);
            for (int second = 0; second < periodSeconds; second++) {
                node.advanceClock(SECOND);
                assertThat(KEYS).allMatch(key -> client.runWrite(key) == SERVED);
            }
        }
    }

    @Test
    void commandOnASlotThatHasReturnedWaitsForTheRedirectedOne() {
        String key = shedLoad().getFirst();
        Command redirect = client.runCommand(false, key);
        node.setShare(0, SlotReport.FULL_SHARE);

        Command later = client.runCommand(true, key);

        assertThat(later.outcome).isEqualTo(DELAYED);
        assertThat(later.arrivalNanos).isGreaterThan(redirect.writtenNanos);
        assertThat(later.startNanos - later.arrivalNanos).isEqualTo(SECOND.toNanos());
        assertThat(client.runWrite(key)).isEqualTo(SERVED);
    }

    @ParameterizedTest
    @CsvSource({"OTHER,DELAYED", "REDIS_PY,SERVED"})
    void silenceOfAnAsynchronousClientDoesNotEndTheWaitForARedirectedCommand(
            ClientLibrary library, Outcome expectedOutcome) {
        client.session.library = library;
        String key = shedLoad().getFirst();
        assertThat(client.runRead(key)).isEqualTo(REDIRECTED);
        node.setShare(0, SlotReport.FULL_SHARE);
        node.advanceClock(Duration.ofMinutes(1));
        client.redirector.expireRedirects(node.nowNanos);

        assertThat(client.sendCommand(true, true, key).outcome).isEqualTo(expectedOutcome);
        assertThat(client.runWrite(key)).isEqualTo(SERVED);
    }

    /** The library resends the redirected command to this node, where it would follow a delayed one. */
    @Test
    void commandIsRefusedIfTheTargetOfARecentRedirectHasFailed() {
        node.setShare(0, 0);
        node.advanceClock(SECOND);
        String key = findKeyOf(1);
        assertThat(client.runWrite(key)).isEqualTo(REDIRECTED);

        node.view.markDown(1);
        node.updateMap();

        assertThat(client.runWrite(key)).isEqualTo(REFUSED);
    }

    @Test
    void failedWatchPreventsRedirects() {
        client.session.transaction.beginWatch();
        node.setShare(0, 0);

        assertThat(countSecondsUntilRedirect(() -> client.runWrite(initialKeys.getFirst())))
                .isNull();
    }

    /** The client has learned of those slots from the node that lost them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastPushNamesTheSlotsThatTheNodeHasGainedWhileItWithheldPushes(boolean pollsMeanwhile) {
        MapSubscription subscription = new MapSubscription(client.redirector);
        assertThat(subscription.pollMessage(node.nowNanos)).isNull();
        node.setShare(1, 0);
        int heldSlotCount = node.hints.findView().localSlots().cardinality();
        node.advanceClock(Duration.ofSeconds(5));
        runPipeline(true, initialKeys.getFirst(), initialKeys.getFirst());
        if (pollsMeanwhile) {
            assertThat(subscription.pollMessage(node.nowNanos)).isNull();
        }
        node.setShare(1, SlotReport.FULL_SHARE);

        node.hints.excludeLocalNode();

        var message = (Reply.Aggregate) subscription.pollMessage(node.nowNanos);
        assertThat(countPushedSlots(message)).isGreaterThanOrEqualTo(heldSlotCount);
    }

    /** node-redis drops a message whose target it is still connecting to. */
    @Test
    void oneNodeNamesAJoinerToNodeRedisBeforeTheOthers() {
        List<Integer> pushDelaysSeconds = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            ManualSlotHints source = new ManualSlotHints(index, 3);
            SimulatedConnection connection = new SimulatedConnection(source);
            connection.session.library = ClientLibrary.NODE_REDIS;
            MapSubscription subscription = new MapSubscription(connection.redirector);
            assertThat(subscription.pollMessage(source.nowNanos)).isNull();
            source.view.addMember(NodeState.NORMAL);
            source.updateMap();

            for (int seconds = 0; seconds < 10; seconds++) {
                if (subscription.pollMessage(source.nowNanos) != null) {
                    pushDelaysSeconds.add(seconds);
                }
                source.advanceClock(SECOND);
            }
        }

        assertThat(pushDelaysSeconds).containsExactlyInAnyOrder(3, 5, 5);
    }

    private static int countPushedSlots(Reply.Aggregate message) {
        return ((Reply.Aggregate) message.elements().getLast())
                .elements().stream()
                        .map(move ->
                                (Reply.Bulk) ((Reply.Aggregate) move).elements().getLast())
                        .flatMap(ranges -> Stream.of(new String(ranges.bytes(), UTF_8).split(",", -1)))
                        .map(range -> range.split("-", -1))
                        .mapToInt(bounds -> Integer.parseInt(bounds[1]) - Integer.parseInt(bounds[0]) + 1)
                        .sum();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void multiSlotCommandDoesNotOvertakeARedirectedRead(boolean write) {
        List<String> movedKeys = shedLoad();
        assertThat(client.sendCommand(false, false, movedKeys.get(0)).outcome).isEqualTo(REDIRECTED);

        assertThat(client.runCommand(write, movedKeys.get(1), movedKeys.get(0)).outcome)
                .isEqualTo(REFUSED);
        assertThat(client.runCommand(write, movedKeys.get(1), movedKeys.get(2)).outcome)
                .isEqualTo(SERVED);
        assertThat(client.runCommand(write, movedKeys.get(1), movedKeys.get(0)).outcome)
                .isEqualTo(DELAYED);
    }

    /** Such a library repeats a redirected command only once it has all replies of the pipeline. */
    @Test
    void synchronousLibraryIsServedOutsideAPipelineAndRefusedInOne() {
        client.session.library = ClientLibrary.GO_REDIS;
        List<String> movedKeys = shedLoad();
        assertThat(client.runRead(movedKeys.get(0))).isEqualTo(REDIRECTED);

        assertThat(client.runWrite(movedKeys.get(0), movedKeys.get(1))).isEqualTo(SERVED);
        assertThat(client.sendCommand(true, true, movedKeys.get(0), movedKeys.get(1)).outcome)
                .isEqualTo(REFUSED);
    }

    @Test
    void laterCommandFollowsARedirectThatStaysUnreadWhileTheTargetIsUnchanged() {
        String key = shedLoad().getFirst();
        NodeAddress target = client.runCommand(false, key).target;
        node.advanceClock(Duration.ofMinutes(1));
        client.redirector.expireRedirects(node.nowNanos);

        assertThat(client.runCommand(true, key).target).isNotNull().isEqualTo(target);
    }

    @Test
    void connectionWithMultiSlotCommandsIsRedirectedOnlyAfterAFailureAtADegradedNode() {
        List<String> movedKeys = shedLoad();
        client.redirector.recordFailure(node.nowNanos);
        Supplier<Outcome> workload = () -> {
            assertThat(client.runRead(movedKeys.get(1), movedKeys.get(2))).isEqualTo(SERVED);
            return client.runRead(movedKeys.get(0));
        };
        assertThat(countSecondsUntilRedirect(workload)).isNull();
        node.setShare(0, 0);
        assertThat(countSecondsUntilRedirect(workload)).isNull();

        client.redirector.recordFailure(node.nowNanos);

        assertThat(countSecondsUntilRedirect(workload)).isZero();
    }

    @Test
    void multiSlotCommandPreventsRedirectsForTenSeconds() {
        List<String> movedKeys = shedLoad();
        assertThat(client.runRead(movedKeys.get(1), movedKeys.get(2))).isEqualTo(SERVED);

        assertThat(countSecondsUntilRedirect(() -> client.runRead(movedKeys.get(0))))
                .isEqualTo(10);
    }

    @Test
    void multiSlotCommandThatArrivedWhileTheRedirectWasWrittenIsRefused() {
        List<String> movedKeys = shedLoad();
        node.nowNanos = client.runCommand(false, movedKeys.get(0)).writtenNanos;

        assertThat(client.runRead(movedKeys.get(1), movedKeys.get(0))).isEqualTo(REFUSED);
    }

    /** The connection records the targets of one map only. */
    @Test
    void slotWithANewTargetIsNotRedirectedWhileAnotherRedirectIsPending() {
        node.setShare(0, 0);
        node.advanceClock(SECOND);
        assertThat(client.runWrite(findKeyOf(1))).isEqualTo(REDIRECTED);
        joinNode();
        String secondKey = findKeyOf(3);

        assertThat(client.runWrite(secondKey)).isEqualTo(SERVED);
        node.advanceClock(SECOND);
        assertThat(client.runCommand(true, secondKey).target).isEqualTo(node.getAddress(3));
    }

    @Test
    void degradedNodeRedirectsEvenAnExplicitPipelineOfNodeRedisAtOnce() {
        client.session.library = ClientLibrary.NODE_REDIS;
        node.setShare(0, 0);
        node.advanceClock(SECOND);

        assertThat(initialKeys).allMatch(key -> client.sendCommand(true, true, key).outcome == REDIRECTED);
    }

    @ParameterizedTest
    @CsvSource({"false,false,REDIRECTED", "false,true,SERVED", "true,false,SERVED", "true,true,SERVED"})
    void pipelineReliesOnOrderIfItWritesAKeyThatItUsesTwice(
            boolean firstWrites, boolean secondWrites, Outcome expectedOutcome) {
        String movedKey = shedLoad().getFirst();
        String localKey = listLocalKeys().getFirst();
        client.sendCommand(firstWrites, true, localKey);
        client.runCommand(secondWrites, localKey);

        assertThat(client.runRead(movedKey)).isEqualTo(expectedOutcome);
    }

    @Test
    void pipelinedMultiKeyWriteReliesOnOrderForTheNext1023Commands() {
        String movedKey = shedLoad().getFirst();
        client.sendCommand(true, true, "{" + movedKey + "}1", "{" + movedKey + "}2");
        client.writeReplies();

        assertThat(IntStream.range(0, 1023)).allMatch(_ -> client.runRead(movedKey) == SERVED);
        assertThat(client.runRead(movedKey)).isEqualTo(REDIRECTED);
    }

    @Test
    void degradedNodeRedirectsAClientWithOneKey() {
        node.setShare(0, 0);

        assertThat(countSecondsUntilRedirect(() -> client.runWrite(initialKeys.getFirst())))
                .isEqualTo(1);
    }

    @Test
    void neverRedirectsAPipelineOfJedis() {
        client.session.library = ClientLibrary.JEDIS;
        node.setShare(0, 0);

        assertThat(countSecondsUntilRedirect(() -> runPipeline(false, initialKeys.get(0), initialKeys.get(1))))
                .isNull();
    }

    @Test
    void sheddingNodeAwaitsThePeriodicReloadOfJedis() {
        client.session.library = ClientLibrary.JEDIS;
        String movedKey = shedLoad().getFirst();

        assertThat(countSecondsUntilRedirect(() -> client.runRead(movedKey))).isEqualTo(10);
    }

    @Test
    void neverRedirectsAnExplicitPipelineOfNodeRedis() {
        client.session.library = ClientLibrary.NODE_REDIS;
        String movedKey = shedLoad().getFirst();

        assertThat(countSecondsUntilRedirect(() -> runPipeline(false, "{" + movedKey + "}1", "{" + movedKey + "}2")))
                .isNull();
        assertThat(runPipeline(false, listLocalKeys().getFirst(), movedKey)).isEqualTo(REDIRECTED);
    }

    @Test
    void connectionThatReliesOnOrderKeepsItsMapUntilTheNodeHasNoSlots() {
        String movedKey = shedLoad().getFirst();
        MapSubscription subscription = new MapSubscription(client.redirector);
        assertThat(subscription.pollMessage(node.nowNanos)).isNull();
        node.setShare(0, 4);

        assertThat(countSecondsUntilRedirect(() -> runPipeline(true, movedKey, movedKey)))
                .isNull();
        assertThat(subscription.pollMessage(node.nowNanos)).isNull();

        node.hints.excludeLocalNode();
        assertThat(countSecondsUntilRedirect(() -> runDependentWrites(movedKey)))
                .isEqualTo(1);
        assertThat(subscription.pollMessage(node.nowNanos)).isNotNull();
    }

    @Test
    void redirectsAConnectionThatReliesOnOrderButChoosesNodesAtRandom() {
        String foreignKey = KEYS.stream()
                .filter(key -> !initialKeys.contains(key))
                .findFirst()
                .orElseThrow();

        assertThat(countSecondsUntilRedirect(() -> runDependentWrites(foreignKey)))
                .isEqualTo(2);
    }

    /** One missed poll leaves the peer in the map, and three give its slots to others in this node's map alone. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void sendsNoClientToAPeerThatMayBeCutOffNorByALocalObservation(int missedPollCount) {
        ManualSlotHints later = new ManualSlotHints(0, 3);
        later.setShare(1, 0);
        String key = KEYS.stream()
                .filter(candidate -> node.getMappedNode(computeSlot(candidate)).equals(node.getAddress(1))
                        && later.getMappedNode(computeSlot(candidate)).equals(node.getAddress(2)))
                .findFirst()
                .orElseThrow();
        node.view.setMissedPollCount(1, missedPollCount);
        node.updateMap();
        assertThat(countSecondsUntilRedirect(() -> client.runRead(key))).isNull();

        node.view.markDown(1);
        node.updateMap();

        assertThat(countSecondsUntilRedirect(() -> client.runRead(key))).isNotNull();
    }

    /** Runs {@code workload} once per second for 30 s. Returns null if it is always served. */
    private Integer countSecondsUntilRedirect(Supplier<Outcome> workload) {
        for (int seconds = 0; seconds < 30; seconds++) {
            Outcome outcome = workload.get();
            if (outcome == REDIRECTED) {
                return seconds;
            }
            assertThat(outcome).isEqualTo(SERVED);
            node.advanceClock(SECOND);
        }
        return null;
    }

    /** Returns the outcome of the second command, after checking that the first is served. */
    private Outcome runPipeline(boolean write, String firstKey, String secondKey) {
        assertThat(client.sendCommand(write, true, firstKey).outcome).isEqualTo(SERVED);
        return client.runCommand(write, secondKey).outcome;
    }

    /** Pipelines two writes of {@code key}, and returns their outcome, which must be equal. */
    private Outcome runDependentWrites(String key) {
        Outcome first = client.sendCommand(true, true, key).outcome;
        assertThat(client.runWrite(key)).isEqualTo(first);
        return first;
    }

    private void checkTarget(Command command) {
        assertThat(command.listSlots()).as("the slots of %s", command).hasSize(1);
        assertThat(node.getMappedNode(command.listSlots().getFirst()))
                .as("the mapped node of %s", command)
                .isEqualTo(command.target)
                .isNotEqualTo(node.address);
        boolean degraded = node.hints.findView().localState() == SlotView.LocalState.DEGRADED;
        assertThat(node.view.getMembers().stream()
                        .filter(member -> degraded || node.view.getMissedPollCount(member.id()) < 3)
                        .map(Member::address))
                .as("the live nodes at %s", command)
                .contains(command.target);
    }

    /** Makes a member healthy, silent, failed or slow. */
    private void changeRandomMember(SplittableRandom random) {
        int memberIndex = random.nextInt(3);
        int state = random.nextInt(6);
        if (memberIndex > 0) {
            node.view.setMissedPollCount(memberIndex, state == 0 ? 1 : state == 1 ? 3 : 0);
        }
        node.setShare(memberIndex, state == 2 ? 0 : SlotReport.FULL_SHARE);
    }

    /** Returns the keys that this node has lost. */
    private List<String> joinNode() {
        node.view.addMember(NodeState.NORMAL);
        node.updateMap();
        return listMovedKeys();
    }

    /** Returns the keys that this node has given up, once it may redirect them. */
    private List<String> shedLoad() {
        node.setShare(0, SlotReport.FULL_SHARE / 2);
        node.advanceClock(SECOND);
        return listMovedKeys();
    }

    private List<String> listMovedKeys() {
        List<String> keptKeys = listLocalKeys();
        return initialKeys.stream().filter(key -> !keptKeys.contains(key)).toList();
    }

    private String findKeyOf(int memberIndex) {
        return KEYS.stream()
                .filter(key -> node.getMappedNode(computeSlot(key)).equals(node.getAddress(memberIndex)))
                .findFirst()
                .orElseThrow();
    }

    private List<String> listLocalKeys() {
        return KEYS.stream()
                .filter(key -> node.getMappedNode(computeSlot(key)).equals(node.address))
                .toList();
    }
}
