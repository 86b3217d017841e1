package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.WireFormatException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The UDP socket of a node. Confined to the control loop. */
final class DatagramEndpoint extends SimpleChannelInboundHandler<DatagramPacket> {
    private static final int SOCKET_BUFFER_BYTES = 1 << 20;
    private static final int MAX_DATAGRAMS_PER_TURN = 64;
    private static final Duration SOURCE_PROBE_TIMEOUT = Duration.ofSeconds(4);

    private final NetworkContext network;
    private final NettyEventLoop loop;
    private final MessageDispatcher dispatcher;
    private final DatagramCodec codec;
    private @Nullable Channel channel;
    private @Nullable ClusterView cluster;

    DatagramEndpoint(NetworkContext network, NettyEventLoop loop, MessageDispatcher dispatcher) {
        super(DatagramPacket.class);
        this.network = network;
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.codec = new DatagramCodec(new ClusterSecret(network.settings().secrets()));
    }

    ChannelFuture bind() {
        return new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(EventLoops.DATAGRAM_CHANNEL)
                .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(DatagramCodec.MAX_DATAGRAM_BYTES)
                                .maxMessagesPerRead(MAX_DATAGRAMS_PER_TURN))
                .handler(this)
                .bind(network.settings().listenAddress());
    }

    void setClusterView(ClusterView view) {
        cluster = view;
    }

    void send(NodeAddress destination, Message message) {
        byte[] bytes = encodeDatagram(message);
        network.resolver()
                .resolve(destination, loop, addresses -> addresses.forEach(address -> sendBytes(address, bytes)));
    }

    private byte[] encodeDatagram(Message message) {
        return codec.encode(
                network.localProcess().getFeatureLevel(), network.localProcess().createStamp(), message);
    }

    private void sendBytes(InetSocketAddress address, byte[] bytes) {
        if (channel == null || !channel.isWritable()) {
            network.monitor().recordDrop();
            return;
        }
        network.monitor().recordSent(Lane.DATAGRAM, bytes.length);
        var _ = channel.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(bytes), address));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        InetSocketAddress source = packet.sender();
        try {
            DatagramCodec.Datagram datagram = codec.decode(ByteBufUtil.getBytes(packet.content()));
            WireVersion.checkDatagram(network.localProcess(), datagram.level(), datagram.stamp());
            Sender sender = new ReplyingSender(
                    datagram.stamp(), datagram.level(), reply -> sendBytes(source, encodeDatagram(reply)));
            dispatcher.reportSender(sender);
            dispatcher.dispatch(sender, datagram.type(), datagram.body());
            recordSource(datagram.stamp(), source);
        } catch (WireFormatException e) {
            network.monitor().recordRejection(source, e.getMessage());
        }
    }

    /** Only the process that gossip names counts, so a second process with a member's name attracts no traffic. */
    private void recordSource(ProcessStamp stamp, InetSocketAddress source) {
        Member member = cluster == null ? null : cluster.getMember(stamp.nodeId());
        if (member != null && member.processId() == stamp.processId()) {
            network.resolver().recordSource(member, source.getAddress(), this::verifySource);
        }
    }

    private void verifySource(InetSocketAddress address, Runnable onConnected) {
        PeerProbe.probePort(loop, address, SOURCE_PROBE_TIMEOUT, failure -> {
            if (failure == null) {
                onConnected.run();
            }
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            loop.reportFatalError(cause);
        }
    }
}
