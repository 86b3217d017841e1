package dev.tessaline.core.repair.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RepairCodecsTest {
    private static final Key KEY = Key.of("vehicle:1");
    private static final KeyedValue VALUE =
            new KeyedValue(KEY, new VersionedValue(new Version(5, 6), new byte[] {1, 2, 3}, 7));
    private static final KeyedValue TOMBSTONE = new KeyedValue(KEY, VersionedValue.createTombstone(new Version(8, 9)));
    private static final PurgeBounds BOUNDS = new PurgeBounds(30, 20, 10, true);
    private static final ChangeCursor CURSOR = new ChangeCursor(-1, 300);
    private static final List<Interval<CopyState>> STATES =
            List.of(new Interval<>(TokenRange.ALL, new CopyState(ReplicaState.NONE, BOUNDS)));
    private static final BlockHashes HASHES =
            BlockHashes.of(RangeSet.ALL, new Page<>(List.of(VALUE.getHeader()), true));

    private static final List<Sample> SAMPLES = List.of(
            new Sample(
                    new CopyProtocol.Description(
                            STATES,
                            CURSOR,
                            List.of(new PeerCursors(new NodeId(1), List.of(new RangeCursor(RangeSet.ALL, CURSOR)))),
                            true,
                            new UnfinishedRestore("backup", 7),
                            null,
                            0),
                    CopyProtocol.Description::decode),
            new Sample(
                    new CopyProtocol.Description(STATES, CURSOR, List.of(), false, null, null, 9),
                    CopyProtocol.Description::decode),
            new Sample(
                    new CopyProtocol.Description(
                            STATES,
                            CURSOR,
                            List.of(),
                            false,
                            null,
                            new RestoreStatus(1, new UnfinishedRestore("backup", 7), 2, new RestoreStart("backup", 8)),
                            0),
                    CopyProtocol.Description::decode),
            new Sample(
                    new CopyProtocol.ChunkRequest(new ScanPosition(RangeSet.ALL, KEY), 99),
                    CopyProtocol.ChunkRequest::decode),
            new Sample(
                    new CopyProtocol.Chunk(STATES, false, createBatch(VALUE, TOMBSTONE)), CopyProtocol.Chunk::decode),
            new Sample(HASHES, BlockHashes::decode),
            new Sample(
                    new CopyProtocol.CompareReply(
                            STATES, new BlockHashes.Comparison(4, List.of(VALUE.getHeader()), RangeSet.ALL)),
                    CopyProtocol.CompareReply::decode),
            new Sample(
                    new CopyProtocol.ChangesRequest(CURSOR, RangeSet.ALL, true, true),
                    CopyProtocol.ChangesRequest::decode),
            new Sample(
                    new CopyProtocol.ChangesReply(CURSOR, true, ChangeList.of(List.of(VALUE.getHeader()))),
                    CopyProtocol.ChangesReply::decode),
            new Sample(
                    new CopyProtocol.ResolveRequest(CURSOR, ChangeList.ofFingerprints(new long[] {1, -2})),
                    CopyProtocol.ResolveRequest::decode),
            new Sample(new CopyProtocol.FetchRequest(List.of(KEY), 99), CopyProtocol.FetchRequest::decode),
            new Sample(new CopyProtocol.FetchReply(2, createBatch(VALUE)), CopyProtocol.FetchReply::decode),
            new Sample(new CopyProtocol.ChangeCheck(CURSOR, 77), CopyProtocol.ChangeCheck::decode),
            new Sample(
                    new CopyProtocol.ChangeCheckReply(CURSOR, true, List.of(1L, -2L)),
                    CopyProtocol.ChangeCheckReply::decode),
            new Sample(
                    new PurgeProtocol.Request(PurgeProtocol.Step.PURGE, 8, RangeSet.ALL, 3, createBatch(TOMBSTONE)),
                    PurgeProtocol.Request::decode),
            new Sample(new PurgeProtocol.Reply(true, 8, 1000), PurgeProtocol.Reply::decode));

    private record Sample(Encodable message, Function<WireReader, Encodable> decoder) {
        byte[] decodeAndEncode(byte[] bytes) {
            return new WireReader(bytes).read(decoder).toBytes();
        }
    }

    @Test
    void everyMessageSurvivesARoundTrip() {
        for (Sample sample : SAMPLES) {
            assertThat(sample.decodeAndEncode(sample.message.toBytes())).isEqualTo(sample.message.toBytes());
        }
    }

    @Property(seed = "1", tries = 300)
    void damagedMessagesAreRefusedOrDecodeToValidOnes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (Sample sample : SAMPLES) {
            byte[] bytes = sample.message.toBytes();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            byte[] damaged = random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
            byte[] encoded;
            try {
                encoded = sample.decodeAndEncode(damaged);
            } catch (WireFormatException _) {
                continue;
            }
            assertThat(sample.decodeAndEncode(encoded)).isEqualTo(encoded);
        }
    }

    @Test
    void theChecksumCatchesEveryFlippedBitOfABatch() {
        byte[] original = createBatch(VALUE, TOMBSTONE).toBytes();
        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] damaged = original.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> new WireReader(damaged).read(RecordBatch::decode))
                    .isInstanceOf(WireFormatException.class);
        }
    }

    @Test
    void aPurgeRequestCannotNameALiveValue() {
        assertThatThrownBy(() ->
                        new PurgeProtocol.Request(PurgeProtocol.Step.PURGE, 8, RangeSet.ALL, 3, createBatch(VALUE)))
                .hasMessageContaining("expected a tombstone");
    }

    private static RecordBatch createBatch(KeyedValue... records) {
        return RecordBatch.of(List.of(records), new IntervalMap<>(BOUNDS).createSnapshot(Function.identity()));
    }
}
