package dev.tessaline.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.gossip.GossipMessages.BucketHashes;
import dev.tessaline.core.gossip.GossipMessages.Deltas;
import dev.tessaline.core.gossip.GossipMessages.Digests;
import dev.tessaline.core.gossip.GossipMessages.Request;
import dev.tessaline.core.gossip.GossipMessages.RootHash;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.HealingRecord;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestMembers;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReconcilerTest {
    private static final TokenChoices TOKENS = TokenChoices.of(new int[TokenChoices.MAX_TOKEN_COUNT]);

    private final Random random = new Random(1);
    private final List<Message> sentMessages = new ArrayList<>();

    @Test
    void equalTablesExchangeOneHash() {
        runExchange(createTable(1000), createTable(1000));

        assertThat(sentMessages).singleElement().isInstanceOf(RootHash.class);
    }

    @Test
    void changedReportTravelsWithoutTokensInEitherDirection() {
        GossipTable first = createTable(1000);
        GossipTable second = createTable(1000);
        LivenessReport report = new LivenessReport(1, false, List.of());
        first.merge(first.getEntry(new NodeId(7)).withReport(1, report));
        second.merge(second.getEntry(new NodeId(8)).withReport(1, report));

        runExchange(first, second);

        assertThat(second.getEntry(new NodeId(7)).report()).isEqualTo(report);
        assertThat(first.getEntry(new NodeId(8)).report()).isEqualTo(report);
        assertThat(sentMessages)
                .filteredOn(Deltas.class::isInstance)
                .hasSize(2)
                .allMatch(message -> message.toBytes().length < 32);
    }

    @Test
    void changeOfAKnownNodeDoesNotWaitForTheDownloadOfOthers() {
        GossipTable newcomer = createTable(1);
        GossipTable peer = createTable(1000);
        Member leaving = peer.getEntry(new NodeId(1)).member().withState(NodeState.LEAVING);
        peer.merge(GossipEntry.of(leaving));

        runExchange(newcomer, peer);

        assertThat(newcomer.getEntryCount()).isLessThan(1000);
        assertThat(newcomer.getEntry(leaving.id()).member()).isEqualTo(leaving);
    }

    @Test
    void tablesConvergeWhenABucketExceedsOneDatagram() {
        GossipTable first = createTable(30_000);
        GossipTable second = createTable(30_020);

        for (int round = 0; round < 20; round++) {
            runExchange(first, second);
        }

        assertThat(first.getEntryCount()).isEqualTo(30_020);
    }

    @Test
    void largestEntryFitsOneDatagram() {
        checkLargestEntry(-1, Integer.MAX_VALUE, null);
    }

    @Test
    void largestSlotReportFitsBesideAccusationsOfNodesThatRestartedAMillionTimes() {
        List<Integer> bounds = IntStream.rangeClosed(1, 2 * SlotReport.MAX_RUN_COUNT)
                .map(index -> 128 * index)
                .boxed()
                .toList();

        checkLargestEntry(1_000_000, 1_000_000, new SlotReport(SlotReport.FULL_SHARE, bounds));
    }

    private static void checkLargestEntry(long accusedGeneration, int accusedIncarnation, SlotReport slotReport) {
        Member member = new Member(
                new NodeId(-1),
                "n".repeat(63),
                2,
                new NodeAddress("h".repeat(253), NodeAddress.MAX_PORT),
                NodeState.NORMAL,
                TOKENS.inheritFrom(new NodeId(-1)),
                -1,
                -1,
                -1,
                new HealingRecord(new NodeId(-1), 1 << 19, Integer.MAX_VALUE, 10_000, 1L << 34, true, true));
        List<Accusation> accusations = IntStream.range(0, LivenessReport.MAX_PUBLISHED_ACCUSATION_COUNT)
                .mapToObj(index -> new Accusation(new NodeId(index), accusedGeneration, accusedIncarnation))
                .toList();
        GossipEntry entry = GossipEntry.of(member)
                .withReport(Integer.MAX_VALUE, new LivenessReport(Integer.MAX_VALUE, true, accusations, slotReport));

        assertThat(Delta.compute(entry, Digest.createUnknown(member.id())).toBytes().length)
                .isLessThanOrEqualTo(DatagramPacker.CAPACITY_BYTES);
    }

    @Test
    void reportOfAnotherProcessWithTheSameGenerationIsRejected() {
        Member member = TestMembers.createMember(1, 0, NodeState.NORMAL, TOKENS);
        GossipEntry stopped = GossipEntry.of(member).withReport(1, new LivenessReport(0, true, List.of()));
        Delta delta = Delta.compute(stopped, GossipEntry.of(member).createDigest());

        assertThat(delta.applyTo(GossipEntry.of(member))).isEqualTo(stopped);
        assertThat(delta.applyTo(GossipEntry.of(member.withProcess(member.address(), member.generation(), 99))))
                .isNull();
    }

    @Test
    void corruptedMessagesAreAnsweredOrRejectedAsMalformed() {
        GossipTable changed = createTable(40);
        changed.merge(changed.getEntry(new NodeId(1))
                .withReport(1, new LivenessReport(0, false, List.of(new Accusation(new NodeId(2), 1, 0)))));
        runExchange(changed, createTable(38));
        List<Message> samples = List.copyOf(sentMessages);
        GossipTable receiver = createTable(38);
        int rejectedCount = 0;
        for (int trial = 0; trial < 5000; trial++) {
            Message sample = samples.get(trial % samples.size());
            byte[] bytes = sample.toBytes();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                deliverMessage(
                        sample.getType(), Arrays.copyOf(bytes, bytes.length - random.nextInt(2)), receiver, changed);
            } catch (WireFormatException e) {
                rejectedCount++;
            }
        }

        assertThat(rejectedCount).isBetween(1000, 4500);
        assertThat(receiver.getEntryCount()).isEqualTo(40);
    }

    private static GossipTable createTable(int nodeCount) {
        GossipTable table = new GossipTable();
        for (int id = 1; id <= nodeCount; id++) {
            table.restoreMember(TestMembers.createMember(id, id % 3, NodeState.NORMAL, TOKENS));
        }
        return table;
    }

    private void runExchange(GossipTable initiator, GossipTable peer) {
        sendMessage(new RootHash(initiator.getRootHash()), peer, initiator);
    }

    private void sendMessage(Message message, GossipTable destination, GossipTable source) {
        sentMessages.add(message);
        assertThat(message.toBytes().length).isLessThanOrEqualTo(Transport.MAX_DATAGRAM_PAYLOAD_BYTES);
        deliverMessage(message.getType(), message.toBytes(), destination, source);
    }

    private void deliverMessage(int type, byte[] bytes, GossipTable receiver, GossipTable sender) {
        Reconciler reconciler = new Reconciler(receiver, random);
        WireReader reader = new WireReader(bytes);
        List<Message> replies = switch (type) {
            case RootHash.TYPE -> reconciler.answerRootHash(reader.read(RootHash::decode));
            case BucketHashes.TYPE -> reconciler.answerBucketHashes(reader.read(BucketHashes::decode));
            case Digests.TYPE -> reconciler.answerDigests(reader.read(Digests::decode));
            case Request.TYPE -> reconciler.answerRequest(reader.read(Request::decode));
            default -> applyDeltas(reader.read(Deltas::decode), receiver);
        };
        replies.forEach(reply -> sendMessage(reply, sender, receiver));
    }

    private static List<Message> applyDeltas(Deltas message, GossipTable table) {
        message.deltas().stream()
                .map(delta -> delta.applyTo(table.findEntry(delta.digest().id())))
                .filter(Objects::nonNull)
                .forEach(table::merge);
        return List.of();
    }
}
