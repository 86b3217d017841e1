package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.WireFormatException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PeerCodecTest {
    private static final ProcessStamp LARGEST_STAMP = new ProcessStamp(1, new NodeId(2), 3, -1, -1);

    private final DatagramCodec codec = new DatagramCodec(new ClusterSecret(() -> List.of("secret")));

    @Test
    void largestPayloadFitsInOneDatagram() {
        byte[] datagram = codec.encode(
                FeatureLevel.LATEST,
                LARGEST_STAMP,
                new TextMessage("x".repeat(Transport.MAX_DATAGRAM_PAYLOAD_BYTES - 2)));

        assertThat(datagram).hasSizeLessThanOrEqualTo(1400);
        assertThat(codec.decode(datagram).stamp()).isEqualTo(LARGEST_STAMP);
    }

    @Test
    void acceptsEitherSecretAndSignsWithTheFirst() {
        DatagramCodec rotatingCodec = new DatagramCodec(new ClusterSecret(() -> List.of("new secret", "secret")));
        TextMessage message = new TextMessage("text");

        assertThat(rotatingCodec
                        .decode(codec.encode(FeatureLevel.LATEST, LARGEST_STAMP, message))
                        .stamp())
                .isEqualTo(LARGEST_STAMP);
        assertThatThrownBy(() -> codec.decode(rotatingCodec.encode(FeatureLevel.LATEST, LARGEST_STAMP, message)))
                .hasMessageContaining("not authenticated");
    }

    @Property(seed = "1", tries = 300)
    void rejectsAlteredDatagram(@ForAll @IntRange(max = 1000) int bitIndex) {
        byte[] datagram = codec.encode(FeatureLevel.LATEST, LARGEST_STAMP, new TextMessage("text"));
        datagram[bitIndex / 8 % datagram.length] ^= (byte) (1 << (bitIndex % 8));

        assertThatThrownBy(() -> codec.decode(datagram)).isInstanceOf(WireFormatException.class);
    }

    @Property(seed = "2", tries = 300)
    void rejectsRandomBytes(@ForAll byte[] bytes) {
        MessageDispatcher dispatcher = new MessageDispatcher(new LocalProcess(1, () -> 0));

        assertThatThrownBy(() -> codec.decode(bytes)).isInstanceOf(WireFormatException.class);
        assertThatThrownBy(() -> FrameCodec.dispatchFrame(
                        bytes, bytes.length, dispatcher, (stamp, level) -> new ReplyingSender(stamp, level, _ -> {})))
                .isInstanceOf(WireFormatException.class);
    }

    @Test
    void acceptsOlderPeerOnlyUntilTheLevelRises() {
        LocalProcess process = new LocalProcess(1, () -> 0);
        process.setFeatureLevel(FeatureLevel.LEVEL_4);
        WireVersion.checkOverlap(process, 4, 4);

        process.setFeatureLevel(FeatureLevel.LEVEL_5);
        WireVersion.checkOverlap(process, 1, 200);
        assertThatThrownBy(() -> WireVersion.checkOverlap(process, 4, 4)).hasMessageEndingWith("upgrade the peer");
        assertThatThrownBy(() -> WireVersion.checkOverlap(process, 200, 201))
                .hasMessageContainingAll("peer speaks wire versions [200, 201]", "upgrade this node");
    }

    @Test
    void refusesAMemberAtLevel3AndNamesTheUpgradeStep() {
        LocalProcess process = new LocalProcess(1, () -> 0);
        process.setFeatureLevel(FeatureLevel.LEVEL_4);
        LocalProcess peer = new LocalProcess(2, () -> 0);
        WireVersion.checkDatagram(process, FeatureLevel.LEVEL_3, peer.createStamp());

        peer.setIdentity(7, new NodeId(8), 1);
        assertThatThrownBy(() -> WireVersion.checkDatagram(process, FeatureLevel.LEVEL_3, peer.createStamp()))
                .hasMessageContaining("upgrade every member to 0.6.0");
        assertThatThrownBy(() -> WireVersion.checkOverlap(process, 3, 3))
                .hasMessageContaining("upgrade every member to 0.6.0");
    }
}
