package dev.tessaline.server.admin;

import io.netty.handler.codec.http.HttpResponseStatus;

/** The status and body of an HTTP response. */
public record HttpContent(HttpResponseStatus status, String contentType, String body) {
    static HttpContent ofText(HttpResponseStatus status, String line) {
        return new HttpContent(status, "text/plain; charset=utf-8", line + "\n");
    }
}
