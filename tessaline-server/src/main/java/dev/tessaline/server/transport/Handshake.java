package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens a peer connection: agrees on a wire version, and proves in both directions knowledge of the cluster secret.
 *
 * <pre>
 * opener:   hello = magic:4 minVersion:1 maxVersion:1 flags:1 lane:1 loopIndex:1 clusterId:8 nonce:16
 * acceptor: hello
 * opener:   proof = HMAC-SHA256(secret, role:1 openerHello acceptorHello)
 * acceptor: proof
 * </pre>
 *
 * TLS, if configured, and then frames follow. The opener proves first, so a stranger obtains nothing against which
 * to test guesses of the secret. The opener is silent until the last step, so the acceptor can move the channel to
 * another event loop before it.
 *
 * <p>A proxy proves the proxy secret instead. It has no certificate, so with TLS it sends a third proof inside the TLS
 * session, which a host that only relayed this exchange cannot compute.
 */
final class Handshake extends ByteToMessageDecoder {
    /** The highest wire version that the other end of a channel speaks. */
    static final AttributeKey<Integer> PEER_MAX_VERSION = AttributeKey.valueOf("peerMaxVersion");

    private static final int MAGIC = 0x5453_4C4E;
    private static final int NONCE_BYTES = 16;
    private static final int HELLO_BYTES = 17 + NONCE_BYTES;
    static final int PROOF_BYTES = 32;
    private static final int TLS_FLAG = 1;

    /** Since feature level 5. */
    private static final int PROXY_FLAG = 2;

    private static final int TIMEOUT_SECONDS = 10;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** What the opener uses the connection for: a lane, the index of its data loop, and its role. */
    record Purpose(Lane lane, int loopIndex, boolean proxy) {}

    /**
     * The result of a handshake.
     *
     * @param localProof what an acceptor must still send
     * @param sessionProof what a proxy sends first in a TLS session
     */
    @SuppressWarnings("ArrayRecordComponent") // Results are never compared.
    record Result(Purpose purpose, byte[] localProof, byte[] sessionProof) {}

    /** Takes over an authenticated channel. */
    @FunctionalInterface
    interface Listener {
        void onAuthenticated(Channel channel, Result result);
    }

    private final NetworkContext network;

    private final boolean opener;
    private final Listener listener;
    private Purpose purpose;
    private ClusterSecret secret;
    private byte[] localHello = {};
    private byte[] peerHello = {};

    /** Creates the opener's side, or the acceptor's if {@code purpose} is null. */
    Handshake(NetworkContext network, @Nullable Purpose purpose, Listener listener) {
        this.network = network;

        this.opener = purpose != null;
        this.purpose = purpose != null ? purpose : new Purpose(Lane.CONTROL, 0, false);
        this.secret = selectSecret(network.settings(), this.purpose);
        this.listener = listener;
    }

    private static ClusterSecret selectSecret(PeerNetworkSettings settings, Purpose purpose) {
        return new ClusterSecret(purpose.proxy ? settings.proxySecrets() : settings.secrets());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.pipeline().addFirst(new ReadTimeoutHandler(TIMEOUT_SECONDS));
        if (opener) {
            sendHello(context);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        try {
            if (peerHello.length == 0) {
                receiveHello(context, input);
            } else if (input.readableBytes() >= PROOF_BYTES) {
                receiveProof(context, input);
            }
        } catch (WireFormatException e) {
            input.skipBytes(input.readableBytes());
            network.monitor().recordRejection(context.channel().remoteAddress(), e.getMessage());
            var _ = context.close();
        }
    }

    private void sendHello(ChannelHandlerContext context) {
        WireWriter writer = new WireWriter();
        writer.writeInt(MAGIC);
        network.localProcess().getFeatureLevel().encode(writer);
        network.localProcess().getSupportedLevel().encode(writer);
        writer.writeByte((network.settings().tls().get() != null ? TLS_FLAG : 0) | (purpose.proxy ? PROXY_FLAG : 0));
        writer.writeEnum(purpose.lane());
        writer.writeByte(purpose.loopIndex());
        writer.writeLong(getRequiredClusterId());
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        writer.writeRaw(nonce, 0, NONCE_BYTES);
        localHello = writer.toByteArray();
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(localHello));
    }

    private void receiveHello(ChannelHandlerContext context, ByteBuf input) {
        if (input.readableBytes() >= Integer.BYTES && input.getInt(input.readerIndex()) != MAGIC) {
            throw new WireFormatException("connection to the peer port does not speak the peer protocol");
        }
        if (input.readableBytes() < HELLO_BYTES) {
            return;
        }
        byte[] hello = ByteBufUtil.getBytes(input.readSlice(HELLO_BYTES));
        if (!opener) {
            // The answer precedes validation, so that both sides can log the cause of a mismatch.
            sendHello(context);
        }
        Purpose requestedPurpose = validateHello(context.channel(), new WireReader(hello));
        peerHello = hello;
        if (opener) {
            var _ = context.writeAndFlush(Unpooled.wrappedBuffer(computeProof()));
        } else {
            purpose = requestedPurpose;
            secret = selectSecret(network.settings(), purpose);
        }
    }

    private Purpose validateHello(Channel channel, WireReader hello) {
        hello.skip(Integer.BYTES);
        int peerMinVersion = hello.readByte();
        int peerMaxVersion = hello.readByte();
        WireVersion.checkOverlap(network.localProcess(), peerMinVersion, peerMaxVersion);
        channel.attr(PEER_MAX_VERSION).set(peerMaxVersion);
        int flags = hello.readByte();
        if (((flags & TLS_FLAG) != 0) != (network.settings().tls().get() != null)) {
            throw new WireFormatException("peer TLS is enabled on only one side");
        }
        Purpose requestedPurpose =
                new Purpose(hello.readEnum(Lane.values()), hello.readByte(), (flags & PROXY_FLAG) != 0);
        long peerClusterId = hello.readLong();
        long clusterId = getRequiredClusterId();
        if (peerClusterId != clusterId
                && peerClusterId != ProcessStamp.NO_CLUSTER
                && clusterId != ProcessStamp.NO_CLUSTER) {
            throw new WireFormatException(
                    "peer belongs to cluster %016x and this node to %016x".formatted(peerClusterId, clusterId));
        }
        return requestedPurpose;
    }

    /** A proxy asks any node for its view, so it notices that its cluster has been created anew. Each message names its cluster. */
    private long getRequiredClusterId() {
        return opener && purpose.proxy && purpose.lane == Lane.CONTROL
                ? ProcessStamp.NO_CLUSTER
                : network.localProcess().getClusterId();
    }

    private void receiveProof(ChannelHandlerContext context, ByteBuf input) {
        byte[] proof = ByteBufUtil.getBytes(input.readSlice(input.readableBytes()));

        PeerNetworkSettings settings = network.settings();
        if (purpose.proxy
                && settings.proxySecrets().get().isEmpty()
                && (!settings.secrets().get().isEmpty() || settings.hasClientPassword())) {
            throw new WireFormatException("this node admits no proxy, because it has no --proxy-secret-file");
        }
        ByteBuffer transcript = createTranscript(opener ? 'A' : 'O');
        if (proof.length != PROOF_BYTES || !secret.isAuthentic(transcript, proof)) {
            throw new WireFormatException("connection was not authenticated with this node's %s secret"
                    .formatted(purpose.proxy ? "proxy" : "cluster"));
        }
        context.pipeline().remove(ReadTimeoutHandler.class);
        context.pipeline().remove(this);
        listener.onAuthenticated(context.channel(), createResult(transcript, proof));
    }

    /** A node answers under the secret that the proxy has proved, so a proxy needs only one during a rotation. */
    private Result createResult(ByteBuffer peerTranscript, byte[] peerProof) {
        if (opener || !purpose.proxy) {
            return new Result(purpose, computeProof(), secret.computeTag(createTranscript('S'), PROOF_BYTES));
        }
        return new Result(
                purpose,
                secret.computeTagWithKeyOf(peerTranscript, peerProof, createTranscript('A')),
                secret.computeTagWithKeyOf(peerTranscript, peerProof, createTranscript('S')));
    }

    private byte[] computeProof() {
        return secret.computeTag(createTranscript(opener ? 'O' : 'A'), PROOF_BYTES);
    }

    private ByteBuffer createTranscript(char role) {
        return ByteBuffer.allocate(1 + 2 * HELLO_BYTES)
                .put((byte) role)
                .put(opener ? localHello : peerHello)
                .put(opener ? peerHello : localHello)
                .flip();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
