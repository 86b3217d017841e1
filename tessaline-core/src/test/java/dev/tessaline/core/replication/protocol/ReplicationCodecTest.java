package dev.tessaline.core.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicationCodecTest {
    private static final Key KEY = Key.of("vehicle:1");
    private static final VersionedValue VALUE = new VersionedValue(new Version(7, -9), new byte[] {1, 2, 3}, 99);
    private static final ReplicaState STATE = new ReplicaState(
            Role.OWNER,
            true,
            new RangeDescriptor(
                    Stream.of(1, 2, 3)
                            .map(id -> Entry.createGenesis(new NodeId(id)))
                            .toList(),
                    List.of()));

    private record Sample(Message message, Function<WireReader, Message> decoder) {}

    private static List<Sample> createSamples() {
        StateCache states = new StateCache();
        Stream<Sample> requests = Stream.of(
                new Sample(new ReplicaRequest.Query(-1, KEY, 100, VALUE.version()), ReplicaRequest.Query::decode),
                new Sample(
                        new ReplicaRequest.Store(2, KEY, VALUE, 0, true, 9, FeatureLevel.LEVEL_2),
                        ReplicaRequest.Store::decode),
                new Sample(
                        new ReplicaRequest.Store(2, KEY, VALUE, 5, false, 0, FeatureLevel.LEVEL_1),
                        ReplicaRequest.Store::decodeLevel1),
                new Sample(
                        new ReplicaRequest.Store(2, KEY, VALUE, 0, true, 0, FeatureLevel.LEVEL_1),
                        ReplicaRequest.Store::decodeLevel1),
                new Sample(new ReplicaRequest.Scan(3, Long.MIN_VALUE, 10), ReplicaRequest.Scan::decode));
        Stream<Sample> replies = Stream.of(
                        new ReplyBody.Found(4, 0, VALUE),
                        new ReplyBody.Found(0, 0, null),
                        new ReplyBody.Matched(9, 8),
                        new ReplyBody.TooLarge(1000),
                        ReplyBody.Status.BELOW_PURGED_ROUND,
                        new ReplyBody.NotOwner(List.of(new NodeId(8))),
                        new ReplyBody.Scanned(6, List.of(new KeyedValue(KEY, VALUE).getHeader())))
                .map(body -> new Sample(
                        new ReplyMessage(1, states.encodeState(STATE), body, ClusterClock.NO_PEER_TIME),
                        reader -> ReplyMessage.decode(reader, states)));
        return Stream.concat(requests, replies).toList();
    }

    @Test
    void decodesWhatItEncodes() {
        for (Sample sample : createSamples()) {
            assertThat(new WireReader(sample.message.toBytes()).read(sample.decoder))
                    .isEqualTo(sample.message);
        }
    }

    @Test
    void aReplyCarriesTheTimeOfItsReplica() {
        StateCache states = new StateCache();
        ReplyMessage reply = new ReplyMessage(1, states.encodeState(STATE), new ReplyBody.Matched(9, 8), 1L << 40);

        assertThat(ReplyMessage.decode(new WireReader(reply.toBytes()), states)).isEqualTo(reply);
    }

    @Test
    void rejectsEveryTruncation() {
        for (Sample sample : createSamples()) {
            byte[] bytes = sample.message.toBytes();
            for (int length = 0; length < bytes.length; length++) {
                WireReader reader = new WireReader(bytes, 0, length);
                assertThatThrownBy(() -> reader.read(sample.decoder)).isInstanceOf(WireFormatException.class);
            }
        }
    }

    @Test
    void mutatedInputIsRejectedOrDecodesToAValidMessage() {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (Sample sample : createSamples()) {
            for (int trial = 0; trial < 3000; trial++) {
                byte[] bytes = sample.message.toBytes();
                random.ints(3, 0, bytes.length).forEach(index -> bytes[index] = (byte) random.nextInt());
                try {
                    Message decoded = new WireReader(bytes).read(sample.decoder);
                    assertThat(new WireReader(decoded.toBytes()).read(sample.decoder))
                            .isEqualTo(decoded);
                } catch (WireFormatException _) {
                    rejectedCount++;
                }
            }
        }
        assertThat(rejectedCount).isPositive();
    }
}
