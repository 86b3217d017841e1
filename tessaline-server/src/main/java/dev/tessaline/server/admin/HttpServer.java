package dev.tessaline.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.transport.DescriptorLimits;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.EvictingChannelSet;
import dev.tessaline.server.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The read-only HTTP port. It has its own thread, so that scrapes delay neither requests nor gossip. A connection
 * serves one request and has a deadline, and connections are counted, which bounds its memory. Concurrent requests for one
 * path share one result, which bounds the work that they queue on the control loop. A request never gets a result whose computation
 * began before it arrived.
 */
public final class HttpServer implements Closeable {

    private static final long CONNECTION_TIMEOUT_SECONDS = 10;
    /** {@code /check-stop} can name a whole rack of a large cluster. */
    private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;

    /** HAProxy's health check sends OPTIONS, by default for the root. */
    private static final Set<HttpMethod> METHODS = Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

    private static final String CONTENT_SECURITY_POLICY = "default-src 'self'; frame-ancestors 'none'";

    private final EventLoopGroup loop = EventLoops.createGroup("http", 1);
    private final EvictingChannelSet connections =
            new EvictingChannelSet(DescriptorLimits.ofProcess().getMaxHttpConnectionCount());
    /** For each path whose content is being computed, the open connections that wait for the next computation. */
    private final Map<String, ChannelGroup> waitersByPath = new HashMap<>();

    private final ContentSource routes;

    /** Supplies the response for a path. */
    @FunctionalInterface
    public interface ContentSource {
        /** Must not block; {@code httpLoop} is available for formatting. */
        CompletionStage<HttpContent> getContent(String path, Executor httpLoop);
    }

    public HttpServer(ContentSource routes) {
        this.routes = routes;
    }

    /** Starts to accept connections, and returns the bound address. */
    public InetSocketAddress bind(InetSocketAddress address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(EventLoops.SERVER_CHANNEL)
                .childHandler(Sockets.createInitializer(this::acceptConnection))
                .bind(address);
        return (InetSocketAddress)
                Sockets.awaitBind(binding, "HTTP (client port + 2000)", address).localAddress();
    }

    private void acceptConnection(Channel channel) {
        connections.addChannel(channel);
        Future<?> deadline = loop.schedule(
                () -> {
                    var _ = channel.close();
                },
                CONNECTION_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
        var _ = channel.closeFuture().addListener(_ -> deadline.cancel(false));
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
                        new RequestHandler());
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void handleRequest(Channel channel, HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            sendResponse(
                    channel, createResponse(HttpContent.ofText(HttpResponseStatus.BAD_REQUEST, "malformed request")));
        } else if (!METHODS.contains(request.method())) {
            sendResponse(
                    channel,
                    createResponse(HttpContent.ofText(
                            HttpResponseStatus.METHOD_NOT_ALLOWED, "method must be GET, HEAD or OPTIONS")));
        } else if (request.uri().startsWith("/check-stop?")) {
            // Ignoring the query would answer for this node instead of the intended ones.
            sendResponse(
                    channel,
                    createResponse(HttpContent.ofText(
                            HttpResponseStatus.BAD_REQUEST, "pass the nodes as /check-stop/NAME,NAME")));
        } else {
            boolean defaultHealthCheck =
                    request.method().equals(HttpMethod.OPTIONS) && request.uri().equals("/");
            String path = defaultHealthCheck ? "/ready" : new QueryStringDecoder(request.uri()).rawPath();
            boolean computing = waitersByPath.containsKey(path);
            waitersByPath
                    .computeIfAbsent(path, _ -> new DefaultChannelGroup(loop.next()))
                    .add(channel);
            if (!computing) {
                serveWaiters(path);
            }
        }
    }

    /** Computes the content of {@code path} for its present waiters, and then for those that arrive meanwhile. */
    private void serveWaiters(String path) {
        ChannelGroup waiters = waitersByPath.remove(path);
        if (waiters == null || waiters.isEmpty()) {
            return;
        }
        waitersByPath.put(path, new DefaultChannelGroup(loop.next()));
        var _ = routes.getContent(path, loop)
                .exceptionally(
                        failure -> HttpContent.ofText(HttpResponseStatus.INTERNAL_SERVER_ERROR, failure.toString()))
                .thenAcceptAsync(
                        content -> {
                            FullHttpResponse response = createResponse(content);
                            waiters.forEach(channel -> sendResponse(channel, response.retainedDuplicate()));
                            response.release();
                            serveWaiters(path);
                        },
                        loop);
    }

    private static void sendResponse(Channel channel, FullHttpResponse response) {
        var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private static FullHttpResponse createResponse(HttpContent content) {
        ByteBuf body = Unpooled.wrappedBuffer(content.body().getBytes(UTF_8));
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, content.status(), body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, content.contentType())
                .set(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.ALLOW, "GET, HEAD, OPTIONS")
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            if (!context.channel().config().isAutoRead()) {
                return;
            }
            context.channel().config().setAutoRead(false);
            handleRequest(context.channel(), request);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
