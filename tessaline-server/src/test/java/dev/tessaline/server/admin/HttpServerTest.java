package dev.tessaline.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
    private final BlockingQueue<CompletableFuture<HttpContent>> computations = new LinkedBlockingQueue<>();
    private final HttpServer server = new HttpServer((path, _) -> {
        var content = new CompletableFuture<HttpContent>();
        if (path.equals("/check-stop")) {
            computations.add(content);
        } else {
            content.complete(HttpContent.ofText(HttpResponseStatus.OK, "length " + path.length()));
        }
        return content;
    });
    private InetSocketAddress address;

    @BeforeEach
    void bindServer() throws IOException {
        address = server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void requestGetsNoResultThatPredatesIt() throws Exception {
        try (Socket earlier = sendRequest("/check-stop")) {
            CompletableFuture<HttpContent> firstComputation = computations.take();
            try (Socket later = sendRequest("/check-stop")) {
                // The server's one thread has read the later request once it has answered two further ones in turn.
                assertThat(fetchPath("/") + fetchPath("/")).contains("length 1");

                firstComputation.complete(HttpContent.ofText(HttpResponseStatus.OK, "outdated"));

                assertThat(readResponse(earlier)).contains("outdated");
                CompletableFuture<HttpContent> secondComputation = computations.poll(5, TimeUnit.SECONDS);
                assertThat(secondComputation).isNotNull();
                secondComputation.complete(HttpContent.ofText(HttpResponseStatus.OK, "fresh"));
                assertThat(readResponse(later)).contains("fresh");
            }
        }
    }

    @Test
    void pathCanNameAWholeRack() throws IOException {
        assertThat(fetchPath("/check-stop/" + ("n".repeat(63) + ",").repeat(334)))
                .contains("length 21388");
    }

    /** The content names the length of its path, which is 6 for /ready. */
    @ParameterizedTest
    @CsvSource({"OPTIONS /ready, length 6", "OPTIONS /, length 6", "POST /ready, 405 Method Not Allowed"})
    void healthCheckOfHaproxyGetsTheReadiness(String request, String expectedText) throws IOException {
        try (var socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write((request + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));

            assertThat(readResponse(socket)).contains(expectedText);
        }
    }

    private String fetchPath(String path) throws IOException {
        try (Socket socket = sendRequest(path)) {
            return readResponse(socket);
        }
    }

    private Socket sendRequest(String path) throws IOException {
        var socket = new Socket(address.getAddress(), address.getPort());
        socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    private static String readResponse(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
