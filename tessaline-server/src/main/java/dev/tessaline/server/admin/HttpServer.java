package dev.tessaline.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.transport.EventLoops;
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
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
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
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The read-only HTTP port. It has its own thread, so that scrapes delay neither requests nor gossip. A connection
 * serves one request and has a deadline, and connections are counted, which bounds its memory.
 */
public final class HttpServer implements Closeable {
    private static final int MAX_CONNECTION_COUNT = 128;
    private static final long CONNECTION_TIMEOUT_SECONDS = 10;
    private static final String CONTENT_SECURITY_POLICY = "default-src 'self'; frame-ancestors 'none'";

    private final EventLoopGroup loop = EventLoops.createGroup("http", 1);
    private final Set<Channel> connections = new LinkedHashSet<>();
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

    public void bind(InetSocketAddress address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(EventLoops.SERVER_CHANNEL)
                .childHandler(Sockets.createInitializer(this::acceptConnection))
                .bind(address);
        Sockets.awaitBind(binding, "HTTP (client port + 2000)", address);
    }

    private void acceptConnection(Channel channel) {
        if (connections.size() >= MAX_CONNECTION_COUNT) {
            // Closing the oldest connection keeps idle ones from locking out a readiness probe.
            var _ = connections.iterator().next().close();
        }
        connections.add(channel);
        Future<?> deadline = loop.schedule(
                () -> {
                    var _ = channel.close();
                },
                CONNECTION_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
        var _ = channel.closeFuture().addListener(_ -> {
            deadline.cancel(false);
            connections.remove(channel);
        });
        channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private CompletionStage<HttpContent> handleRequest(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return CompletableFuture.completedStage(
                    HttpContent.ofText(HttpResponseStatus.BAD_REQUEST, "malformed request"));
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            return CompletableFuture.completedStage(
                    HttpContent.ofText(HttpResponseStatus.METHOD_NOT_ALLOWED, "method must be GET or HEAD"));
        }
        return routes.getContent(new QueryStringDecoder(request.uri()).rawPath(), loop);
    }

    private static FullHttpResponse createResponse(HttpContent content) {
        ByteBuf body = Unpooled.wrappedBuffer(content.body().getBytes(UTF_8));
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, content.status(), body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, content.contentType())
                .set(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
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
            var _ = handleRequest(request)
                    .exceptionally(
                            failure -> HttpContent.ofText(HttpResponseStatus.INTERNAL_SERVER_ERROR, failure.toString()))
                    .thenAccept(content -> {
                        var _ = context.writeAndFlush(createResponse(content)).addListener(ChannelFutureListener.CLOSE);
                    });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
