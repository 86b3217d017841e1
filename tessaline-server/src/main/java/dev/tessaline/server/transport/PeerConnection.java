package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to a peer, in either direction. Confined to the event loop of its {@link ConnectionPool}.
 *
 * <p>After a partition, TCP's retransmission backoff can keep a connection silent for minutes. So a receiver
 * acknowledges frames that it has not otherwise answered, and a sender closes a connection that stays silent.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> implements DirectSocketChannel.InputHandler {
    /** Limits count checks, not time, so that a pause of this process does not expire its connections. */
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final int MAX_UNANSWERED_CHECKS = 8;
    private static final long MIN_SILENCE_NANOS = Duration.ofMillis(300).toNanos();
    private static final int MAX_IDLE_CHECKS = 240;

    /** Short enough that the compiler's profile of the warm-up includes a keep-alive. See journal/overload.md. */
    private static final int KEEP_ALIVE_CHECKS = 10;

    private static final int MAX_READ_BYTES = 256 << 10;

    /** TLS encrypts all that it gets at once, into a second buffer. So it gets a frame of over twice this size in slices. */
    private static final int TLS_SLICE_BYTES = 1 << 20;

    /**
     * A loop sends about one frame per turn, so this many mean that the peer has stopped reading. Queueing more would touch
     * new memory on the loop, and later bury the peer in requests that have long been answered by others.
     */
    private static final int MAX_QUEUED_DATA_FRAMES = 256;

    private final ConnectionPool pool;
    private final NetworkContext network;
    private final Lane lane;
    private final Consumer<PeerConnection> onClosed;
    private final FrameDecoder decoder;
    private final Consumer<Message> replyPath = this::send;
    private final Queue<ByteBuf> unsentFrames = new ArrayDeque<>(2);
    private final BiFunction<ProcessStamp, FeatureLevel, Sender> senderFactory = this::createSender;
    private final CompletableFuture<Boolean> handshakeEnd = new CompletableFuture<>();
    private ProxyFlowControl.@Nullable Account proxyAccount;
    private @Nullable WireWriter openFrame;
    private FeatureLevel openFrameLevel = FeatureLevel.LATEST;
    private @Nullable Channel channel;
    private @Nullable DirectSocketChannel directChannel;
    private @Nullable Target target;
    private @Nullable Long peerProcessId;
    private boolean established;
    private boolean usesTls;
    private boolean sendingSlice;
    private boolean closed;
    private boolean awaitingAnswer;
    private boolean acknowledgementDue;
    private int peerMaxVersion;
    private int unansweredChecks;
    private int idleChecks;
    private long silentSinceNanos;
    /** When {@code queuedLargeFrameBytes} last became positive. */
    private long holdingSinceNanos;

    private long observedStarvationCount;
    private long queuedSmallFrameBytes;
    private long queuedLargeFrameBytes;
    private int queuedFrameCount;

    /** The peer that an outbound connection is meant for, and the address that it tries. */
    record Target(NodeAddress destination, InetSocketAddress address) {}

    PeerConnection(ConnectionPool pool, NetworkContext network, Lane lane, Consumer<PeerConnection> onClosed) {
        super(ByteBuf.class);
        this.pool = pool;
        this.network = network;
        this.lane = lane;
        this.onClosed = onClosed;
        this.decoder = new FrameDecoder(network.receiveBudget(), network.monitor()::recordDrop);
    }

    void setTarget(Target newTarget) {
        target = newTarget;
    }

    /** Marks the other end as a proxy. It must precede {@link #startFrames}. */
    void setProxyAccount(ProxyFlowControl.Account account) {
        proxyAccount = account;
    }

    private Sender createSender(ProcessStamp stamp, FeatureLevel level) {
        return proxyAccount == null
                ? new ReplyingSender(stamp, level, replyPath)
                : new ProxySender(stamp, level, replyPath, proxyAccount);
    }

    Lane getLane() {
        return lane;
    }

    /** The result is true once frames can pass, and false if the connection has closed before. */
    CompletableFuture<Boolean> getHandshakeEnd() {
        return handshakeEnd;
    }

    /** Returns null until a frame has arrived. */
    @Nullable
    Long getPeerProcessId() {
        return peerProcessId;
    }

    /** Returns whether either end may close this connection as idle. The peer's count can be slightly ahead. */
    boolean isNearIdleTimeout() {
        return idleChecks > MAX_IDLE_CHECKS * 9 / 10;
    }

    /** Returns whether the next message must use this connection instead of a shared one, so that neither end closes it as idle. */
    boolean isKeepAliveDue() {
        return idleChecks >= KEEP_ALIVE_CHECKS && !closed;
    }

    /** Ties the lifetime of this connection to {@code newChannel}. */
    void attachChannel(Channel newChannel) {
        if (!newChannel.isOpen()) {
            // Without a free descriptor, a bootstrap returns a placeholder channel whose close() throws.
            close();
            return;
        }
        channel = newChannel;
        var _ = closed ? newChannel.close() : newChannel.closeFuture().addListener(_ -> close());
    }

    /** Starts exchanging frames on the attached channel, whose handshake has succeeded. */
    void startFrames() {
        if (closed) {
            return;
        }
        Channel attachedChannel = Objects.requireNonNull(channel);
        attachedChannel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 4096, MAX_READ_BYTES));
        attachedChannel.pipeline().addLast(decoder, this);
        peerMaxVersion = attachedChannel.attr(Handshake.PEER_MAX_VERSION).get();
        established = true;
        if (lane == Lane.DATA
                && attachedChannel instanceof DirectSocketChannel direct
                && direct.tryEnableDirectIo(this, MAX_READ_BYTES)) {
            // The handshake may have read the start of a frame.
            direct.setDirectInputSuspended(true);
            directChannel = direct;
        }
        SslHandler tls = attachedChannel.pipeline().get(SslHandler.class);
        usesTls = tls != null;
        var _ = (tls == null ? attachedChannel.newSucceededFuture() : tls.handshakeFuture())
                .addListener(handshake -> handshakeEnd.complete(handshake.isSuccess()));
        flush();
    }

    void send(Message message) {
        if (closed) {
            return;
        }
        if (openFrame != null && openFrameLevel != network.localProcess().getFeatureLevel()) {
            // The message may have a format of the raised level, which the open frame does not announce.
            finishFrame(openFrame);
        }
        WireWriter frame = openFrame;
        if (frame == null) {
            // Large frames have a budget of their own, so they do not displace small messages.
            if (!pool.hasQueueCapacity(queuedSmallFrameBytes)
                    || (lane == Lane.DATA && queuedFrameCount >= MAX_QUEUED_DATA_FRAMES)) {
                network.monitor().recordDrop();
                return;
            }
            frame = beginFrame();
        }
        FrameCodec.appendMessage(frame, message);
        if (!awaitingAnswer) {
            awaitingAnswer = true;
            silentSinceNanos = System.nanoTime();
        }
        idleChecks = 0;
        if (frame.getTotalSize() >= FrameCodec.TARGET_FRAME_BYTES) {
            finishFrame(frame);
        }
    }

    private WireWriter beginFrame() {
        WireWriter frame = pool.acquireFrame(this);
        openFrameLevel = network.localProcess().getFeatureLevel();
        FrameCodec.beginFrame(frame, network.localProcess().createStamp(), openFrameLevel);
        acknowledgementDue = false;
        openFrame = frame;
        return frame;
    }

    private void finishFrame(WireWriter frame) {
        FrameCodec.finishFrame(frame);
        int sentBytes = trySendDirectly(frame);
        int unsentBytes = frame.getTotalSize() - sentBytes;
        if (!tryReserveFrame(unsentBytes)) {
            network.monitor().recordDrop();
        } else if (unsentBytes > 0) {
            queueFrame(pool.copyFrame(frame, sentBytes));
        }
        pool.releaseFrame(frame);
        openFrame = null;
    }

    /** Returns how many bytes were sent. A large frame is never begun, since its rest could be dropped. */
    private int trySendDirectly(WireWriter frame) {
        if (directChannel == null
                || !unsentFrames.isEmpty()
                || LargeFrameBudget.isLargeFrame(frame.getTotalSize())
                || isPeerOutdated()) {
            return 0;
        }
        int sentBytes = directChannel.trySendBytes(frame.getBuffer(), frame.size());
        if (sentBytes > 0) {
            network.monitor().recordSent(lane, sentBytes);
        }
        return sentBytes;
    }

    /** Returns whether the level has risen since the handshake, so that the peer could misread the frames. */
    private boolean isPeerOutdated() {
        return peerMaxVersion < network.localProcess().getFeatureLevel().getNumber();
    }

    private boolean tryReserveFrame(int sizeBytes) {
        LargeFrameBudget budget = network.sendBudget();
        if (!LargeFrameBudget.isLargeFrame(sizeBytes)) {
            return true;
        }
        if (!established || isSilent()) {
            return budget.tryReserveForSilentPeer(sizeBytes, queuedLargeFrameBytes);
        }
        boolean reserved = budget.tryReserve(sizeBytes, queuedLargeFrameBytes);
        if (!reserved && queuedLargeFrameBytes == 0) {
            budget.recordStarvation();
        }
        return reserved;
    }

    private boolean isSilent() {
        return awaitingAnswer && System.nanoTime() - silentSinceNanos >= MIN_SILENCE_NANOS;
    }

    /** Returns whether this connection holds large frames for a silent peer, and another one has found no room since it took them. */
    private boolean isStarvingOthers() {
        boolean starved = network.sendBudget().getStarvationCount() != observedStarvationCount;
        return starved
                && queuedLargeFrameBytes > 0
                && isSilent()
                && System.nanoTime() - holdingSinceNanos >= MIN_SILENCE_NANOS;
    }

    void flush() {
        if (openFrame != null) {
            finishFrame(openFrame);
        }
        if (!established || channel == null) {
            return;
        }
        if (isPeerOutdated()) {
            close();
            return;
        }
        if (sendingSlice || (unsentFrames.isEmpty() && directChannel != null)) {
            return;
        }
        while (!unsentFrames.isEmpty() && !sendingSlice) {
            writeFirstFrame(channel);
        }
        channel.flush();
    }

    private void writeFirstFrame(Channel output) {
        ByteBuf frame = unsentFrames.element();
        if (usesTls && frame.readableBytes() > 2 * TLS_SLICE_BYTES) {
            sendingSlice = true;
            network.monitor().recordSent(lane, TLS_SLICE_BYTES);
            // The listener runs within a flush of the channel.
            var _ = output.write(frame.readRetainedSlice(TLS_SLICE_BYTES))
                    .addListener(write -> output.eventLoop().execute(() -> finishSlice(write.isSuccess())));
        } else {
            int sizeBytes = frame.writerIndex();
            network.monitor().recordSent(lane, frame.readableBytes());
            var _ = output.write(unsentFrames.remove()).addListener(_ -> releaseQueuedFrame(sizeBytes));
        }
    }

    private void finishSlice(boolean succeeded) {
        sendingSlice = false;
        if (!succeeded) {
            close();
        } else if (!closed) {
            flush();
        }
    }

    private void queueFrame(ByteBuf frame) {
        int sizeBytes = frame.readableBytes();
        unsentFrames.add(frame);
        queuedFrameCount++;
        if (LargeFrameBudget.isLargeFrame(sizeBytes)) {
            if (queuedLargeFrameBytes == 0) {
                holdingSinceNanos = System.nanoTime();
                observedStarvationCount = network.sendBudget().getStarvationCount();
            }
            queuedLargeFrameBytes += sizeBytes;
        } else {
            queuedSmallFrameBytes += sizeBytes;
            pool.addQueuedBytes(sizeBytes);
        }
    }

    private void releaseQueuedFrame(int sizeBytes) {
        network.sendBudget().release(sizeBytes);
        queuedFrameCount--;
        if (LargeFrameBudget.isLargeFrame(sizeBytes)) {
            queuedLargeFrameBytes -= sizeBytes;
        } else {
            queuedSmallFrameBytes -= sizeBytes;
            pool.addQueuedBytes(-sizeBytes);
        }
    }

    /** Runs once per {@link #CHECK_INTERVAL}. */
    void checkActivity() {
        if (isStarvingOthers()
                || (awaitingAnswer && ++unansweredChecks > MAX_UNANSWERED_CHECKS)
                || ++idleChecks > MAX_IDLE_CHECKS) {
            close();
        } else if (acknowledgementDue && openFrame == null && queuedFrameCount == 0) {
            beginFrame();
        }
    }

    void close() {
        if (closed) {
            return;
        }
        closed = true;
        handshakeEnd.complete(false);
        openFrame = null;
        for (ByteBuf frame = unsentFrames.poll(); frame != null; frame = unsentFrames.poll()) {
            releaseQueuedFrame(frame.writerIndex());
            frame.release();
        }
        if (channel != null) {
            var _ = channel.close();
        }
        if (target != null && !established) {
            network.resolver().recordFailure(target.destination(), target.address());
        }
        pool.removeConnection(this);
        onClosed.accept(this);
    }

    /** Input that ends within a frame goes to the decoder, and so does all input until that frame is complete. */
    @Override
    public void handleSharedInput(ByteBuf input) {
        for (int sizeBytes = FrameDecoder.measureSmallFrame(input);
                sizeBytes > 0 && !closed;
                sizeBytes = FrameDecoder.measureSmallFrame(input)) {
            handleFrame(input.readSlice(sizeBytes));
        }
        if (input.isReadable() && !closed) {
            Objects.requireNonNull(channel)
                    .pipeline()
                    .fireChannelRead(input.copy())
                    .fireChannelReadComplete();
        } else {
            finishRead();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        handleFrame(frame);
    }

    private void handleFrame(ByteBuf frame) {
        if (pool.dispatchFrame(frame, senderFactory) > 0) {
            idleChecks = 0;
            acknowledgementDue = openFrame == null;
        }
        // A proxy could claim the process id of a member, and so attract the requests for it.
        if (peerProcessId == null && proxyAccount == null && !closed) {
            peerProcessId = FrameCodec.getProcessId(ByteBufUtil.getBytes(frame.readerIndex(0)));
            pool.handlePeerIdentified(this, peerProcessId);
            if (target != null) {
                network.resolver().recordAnswer(target.destination(), target.address(), peerProcessId);
            }
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (directChannel != null) {
            directChannel.setDirectInputSuspended(decoder.hasPartialFrame());
        }
        finishRead();
    }

    private void finishRead() {
        // A peer that stalls within a large frame must not keep its share of the receive budget.
        awaitingAnswer = decoder.isAssemblingLargeFrame();
        unansweredChecks = 0;
        if (awaitingAnswer) {
            silentSinceNanos = System.nanoTime();
        }
        if (decoder.isWithinLargeFrame()) {
            // On a slow link, the frame can take longer than its sender waits for an answer.
            acknowledgementDue = true;
            idleChecks = 0;
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof WireFormatException || cause instanceof DecoderException) {
            network.monitor().recordRejection(context.channel().remoteAddress(), cause.getMessage());
        } else if (!(cause instanceof IOException)) {
            pool.getLoop().reportFatalError(cause);
        }
        close();
    }
}
