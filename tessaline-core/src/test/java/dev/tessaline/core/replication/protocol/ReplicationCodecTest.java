package dev.tessaline.core.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The samples are written field by field from the documented layouts, which release 0.6.0 uses too for all but proposals. */
class ReplicationCodecTest {
    private static final String ROUND_ID = "00000000000000ff";
    private static final String KEY = "0000000000000005" + "02" + "6b31";
    private static final String VERSION = "0000000000000007" + "fffffffffffffff7";
    private static final String RECORD = VERSION + "04" + "010203" + "63";
    private static final String EXTENSION_CODE = "83808004";
    private static final String PREPARE = ROUND_ID + KEY + "00".repeat(16) + EXTENSION_CODE + "01" + VERSION + "00"
            + "00" + "03" + "00" + "64" + "00";

    /** A promise, a write info with an event time, and a history of one change with a request id. */
    private static final String PROPOSAL =
            VERSION + EXTENSION_CODE + "07" + VERSION + ("03" + "01" + ROUND_ID + "02" + "05")
                    + ("01" + "00" + ROUND_ID + "01" + VERSION + "2a" + "0d" + "00".repeat(8)) + "04" + "010203" + "63";

    private static final ReplicaState STATE = new ReplicaState(
            Role.OWNER,
            true,
            new RangeDescriptor(
                    Stream.of(1, 2, 3)
                            .map(id -> Entry.createGenesis(new NodeId(id)))
                            .toList(),
                    List.of()));

    private final StateCache states = new StateCache();

    private record Sample(String hex, Function<WireReader, Message> decoder) {
        byte[] getBytes() {
            return HexFormat.of().parseHex(hex);
        }
    }

    private List<Sample> createSamples() {
        Stream<Sample> requests = Stream.of(
                new Sample(ROUND_ID + KEY + "64" + "01" + VERSION, reader -> decodeRequest(RequestKind.QUERY, reader)),
                new Sample(
                        ROUND_ID + KEY + VERSION + "00" + "05" + "00" + "00",
                        reader -> decodeRequest(RequestKind.STORE, reader)),
                new Sample(PREPARE, reader -> decodeRequest(RequestKind.STORE, reader)),
                new Sample(ROUND_ID + "8000000000000000" + "0a", reader -> decodeRequest(RequestKind.SCAN, reader)),
                new Sample("09" + "64" + "02" + (ROUND_ID + KEY + "00" + "00").repeat(2), reader -> {
                    var batch = new RequestBatch(RequestKind.QUERY);
                    batch.decode(reader);
                    return batch;
                }));
        Stream<Sample> replies = Stream.of(
                        "00" + "0400" + "01" + RECORD,
                        "00" + "0000" + "00",
                        "04" + "0908",
                        "05" + "e807",
                        "06" + VERSION,
                        "01" + "07" + VERSION,
                        "00" + "0400" + "01" + PROPOSAL,
                        "01" + "01",
                        "03" + "01" + "0000000000000008",
                        "02" + "0000000000000006" + "01" + KEY + VERSION + "00" + "63")
                .map(body -> new Sample(ROUND_ID + encodeState() + body, this::decodeReply));
        return Stream.concat(requests, replies).toList();
    }

    @Test
    void encodesWhatItDecodes() {
        for (Sample sample : createSamples()) {
            assertThat(sample.decoder.apply(new WireReader(sample.getBytes())).toBytes())
                    .isEqualTo(sample.getBytes());
        }
    }

    @Test
    void aStoreCarriesItsRecordToStorage() {
        String hex = ROUND_ID + KEY + RECORD + "05" + "01" + "09";
        var expected = new KeyedValue(
                new Key(5, new byte[] {'k', '1'}), new VersionedValue(new Version(7, -9), new byte[] {1, 2, 3}, 99));
        var record = new RecordBuffer();
        record.setKey(expected.key());
        record.setRecord(expected.value());
        var sent = new ReplicaRequest(RequestKind.STORE, record);
        sent.setRoundId(255);
        sent.prepareStore(record, 5, true, 9);
        assertThat(HexFormat.of().formatHex(sent.copy().toBytes())).isEqualTo(hex);

        var records = new PackedRecords();
        decodeRequest(RequestKind.STORE, createReader(hex)).addRecordTo(records);
        assertThat(records.toList()).containsExactly(expected);
    }

    @Test
    void statusesKeepTheirCodes() {
        assertThat(Stream.of("00", "01", "02", "03", "04")
                        .map(code -> decodeReply(createReader(ROUND_ID + encodeState() + "01" + code))
                                .getStatus()))
                .containsExactly(
                        ReplyStatus.STORED,
                        ReplyStatus.BELOW_PURGED_ROUND,
                        ReplyStatus.STORAGE_FAILED,
                        ReplyStatus.DEADLINE_PASSED,
                        ReplyStatus.NOT_RESTORED);
    }

    @Test
    void aReplyCarriesTheTimeOfItsReplica() {
        Reply reply = decodeReply(createReader(ROUND_ID + encodeState() + "04" + "0908" + "e807"));
        assertThat(List.of(reply.getReplicatedRound(), reply.getPurgedRound(), reply.getTimeMillis()))
                .containsExactly(9L, 8L, 1000L);
    }

    @Test
    void aBatchCarriesTheFenceOfItsReplica() {
        String hex = "02" + "e807" + "09" + "00" + "01" + ROUND_ID + "00" + encodeState() + "04" + "0908";
        List<Long> fences = new ArrayList<>();
        ReplyBatch.decode(createReader(hex), states, new Reply(), new long[1], new ReplyReceiver() {
            @Override
            public void addReply(Reply reply) {
                fences.add(reply.getFenceMicros());
            }

            @Override
            public void finishReplies(RequestKind kind, long acknowledgedPosition) {}
        });
        assertThat(fences).containsExactly(1000L);
    }

    @Test
    void aPrepareIsTheStoreOfAPlaceholderAndAQuery() {
        var prepare = new ReplicaRequest(RequestKind.STORE, new RecordBuffer());
        prepare.setRoundId(255);
        prepare.preparePromise(RecordBuffer.of(new Key(5, new byte[] {'k', '1'}), null), new Version(7, -9), 100);
        assertThat(HexFormat.of().formatHex(prepare.copy().toBytes())).isEqualTo(PREPARE);
    }

    @Test
    void aFenceUpdateIsAStoreWithItsOwnTag() {
        String hex = ROUND_ID + KEY + RECORD + "05" + "02" + "00";
        ReplicaRequest update = decodeRequest(RequestKind.STORE, createReader(hex));
        assertThat(update.getStoreKind()).isEqualTo(ReplicaRequest.StoreKind.FENCE_UPDATE);
        assertThat(update.isNewReport()).isFalse();
    }

    @Test
    void aBatchOfRepliesHasEachStateOnce() {
        String noState = HexFormat.of().toHexDigits((byte) ReplicaState.NONE.toBytes().length)
                + HexFormat.of().formatHex(ReplicaState.NONE.toBytes());
        String hex = "01" + "09" + "00" + "03" + ROUND_ID.repeat(3) + "00" + encodeState() + "0100" + "01" + noState
                + "0300" + "00" + "0102";
        List<Object> events = new ArrayList<>();
        ReplyBatch.decode(createReader(hex), states, new Reply(), new long[3], new ReplyReceiver() {
            @Override
            public void addReply(Reply reply) {
                events.addAll(List.of(reply.getState().state(), reply.getStatus()));
            }

            @Override
            public void finishReplies(RequestKind kind, long acknowledgedPosition) {
                events.addAll(List.of(kind, acknowledgedPosition));
            }
        });
        assertThat(events)
                .containsExactly(
                        STATE,
                        ReplyStatus.STORED,
                        ReplicaState.NONE,
                        ReplyStatus.NOT_OWNER,
                        STATE,
                        ReplyStatus.STORAGE_FAILED,
                        RequestKind.STORE,
                        9L);
    }

    @Test
    void rejectsEveryTruncation() {
        for (Sample sample : createSamples()) {
            byte[] bytes = sample.getBytes();
            for (int length = 0; length < bytes.length; length++) {
                WireReader reader = new WireReader(bytes, 0, length);
                assertThatThrownBy(() -> sample.decoder.apply(reader)).isInstanceOf(WireFormatException.class);
            }
        }
    }

    @Test
    void mutatedInputIsRejectedOrDecodesToAValidMessage() {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (Sample sample : createSamples()) {
            for (int trial = 0; trial < 3000; trial++) {
                byte[] bytes = sample.getBytes();
                random.ints(3, 0, bytes.length).forEach(index -> bytes[index] = (byte) random.nextInt());
                try {
                    byte[] encoded = sample.decoder.apply(new WireReader(bytes)).toBytes();
                    assertThat(sample.decoder.apply(new WireReader(encoded)).toBytes())
                            .isEqualTo(encoded);
                } catch (WireFormatException _) {
                    rejectedCount++;
                }
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    private static String encodeState() {
        var writer = new WireWriter();
        writer.writeBytes(STATE.toBytes());
        return HexFormat.of().formatHex(writer.toByteArray());
    }

    private static WireReader createReader(String hex) {
        return new WireReader(HexFormat.of().parseHex(hex));
    }

    private static ReplicaRequest decodeRequest(RequestKind kind, WireReader reader) {
        var request = new ReplicaRequest(kind, new RecordBuffer());
        request.decode(reader);
        return request;
    }

    private Reply decodeReply(WireReader reader) {
        var reply = new Reply();
        reply.decode(reader, states);
        return reply;
    }
}
