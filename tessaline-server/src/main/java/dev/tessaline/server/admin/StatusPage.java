package dev.tessaline.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;

/** The static files of the status page, which are resources of this package. */
final class StatusPage {
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "/index.html",
            "text/html; charset=utf-8",
            "/page.css",
            "text/css; charset=utf-8",
            "/page.js",
            "text/javascript; charset=utf-8",
            "/view.js",
            "text/javascript; charset=utf-8",
            "/icon.svg",
            "image/svg+xml");

    private StatusPage() {}

    static HttpContent getContent(String path) {
        String filePath = path.equals("/") ? "/index.html" : path;
        String contentType = CONTENT_TYPES.get(filePath);
        if (contentType == null) {
            return HttpContent.ofText(
                    HttpResponseStatus.NOT_FOUND,
                    "not found; the paths are /, /status, /ready, /check-stop and /metrics");
        }
        try (InputStream input = StatusPage.class.getResourceAsStream(filePath.substring(1))) {
            return new HttpContent(
                    HttpResponseStatus.OK,
                    contentType,
                    new String(Objects.requireNonNull(input).readAllBytes(), UTF_8));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
