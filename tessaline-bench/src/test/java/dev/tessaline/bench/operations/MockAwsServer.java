package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** S3 with one bucket that has Object Lock, STS, and an instance metadata service, on the loopback interface. */
final class MockAwsServer implements AutoCloseable {
    static final String ROLE_KEY_ID = "role-key";
    private static final String BUCKET_PATH = "/fleet";
    private static final Pattern CREDENTIAL = Pattern.compile("Credential=([^/]+)/[0-9]+/([^/]+)/");
    private static final Pattern RANGE = Pattern.compile("bytes=([0-9]+)-([0-9]+)");

    /** Sees each S3 request first, and returns whether it has taken the request over. */
    interface Interceptor {
        boolean interceptRequest(HttpExchange exchange) throws IOException;
    }

    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    /** The key id and region of each S3 request. */
    final Set<String> signers = ConcurrentHashMap.newKeySet();

    volatile Interceptor interceptor = _ -> false;
    volatile String lifecycleRules = "";

    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);

    MockAwsServer() throws IOException {
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext(
                "/",
                exchange -> sendReply(
                        exchange,
                        200,
                        formatRoleCredentials(
                                new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1))));
        server.createContext(
                "/latest",
                exchange -> sendReply(
                        exchange,
                        200,
                        exchange.getRequestURI().getPath().endsWith("/machine")
                                ? "{\"AccessKeyId\":\"machine-key\",\"SecretAccessKey\":\"secret\",\"Token\":\"token\",\"Expiration\":\"2200-01-01T00:00:00Z\"}"
                                : "machine"));
        server.createContext(BUCKET_PATH, exchange -> {
            CREDENTIAL
                    .matcher(exchange.getRequestHeaders().getFirst("Authorization"))
                    .results()
                    .forEach(match -> signers.add(match.group(1) + " " + match.group(2)));
            if (!interceptor.interceptRequest(exchange)) {
                serveBucket(exchange);
            }
        });
        server.start();
    }

    String getEndpoint() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    static void sendError(HttpExchange exchange, int statusCode, String code) throws IOException {
        sendReply(exchange, statusCode, "<Error><Code>%s</Code></Error>".formatted(code));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static String formatRoleCredentials(String request) {
        String action = request.contains("WebIdentity") ? "AssumeRoleWithWebIdentity" : "AssumeRole";
        return """
                <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%2$s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                <SessionToken>token</SessionToken><Expiration>2200-01-01T00:00:00Z</Expiration></Credentials></%1$sResult></%1$sResponse>
                """.formatted(action, ROLE_KEY_ID);
    }

    private void serveBucket(HttpExchange exchange) throws IOException {
        String key = exchange.getRequestURI().getPath().replaceFirst(BUCKET_PATH + "/?", "");
        byte[] contents = objects.get(key);
        if (key.isEmpty()) {
            serveQuery(exchange, exchange.getRequestURI().getQuery());
        } else if (exchange.getRequestMethod().equals("PUT")) {
            servePut(exchange, key);
        } else if (exchange.getRequestMethod().equals("DELETE")) {
            objects.remove(key);
            sendReply(exchange, 204, "");
        } else if (contents != null) {
            MatchResult range = RANGE.matcher(exchange.getRequestHeaders().getFirst("Range"))
                    .results()
                    .findFirst()
                    .orElseThrow();
            int offset = Integer.parseInt(range.group(1));
            int endOffset = (int) Math.min(contents.length, Long.parseLong(range.group(2)) + 1);
            sendReply(exchange, 206, new String(contents, offset, endOffset - offset, ISO_8859_1));
        } else {
            sendError(exchange, 404, "NoSuchKey");
        }
    }

    private void serveQuery(HttpExchange exchange, String query) throws IOException {
        if (query.startsWith("lifecycle")) {
            sendReply(exchange, 200, "<LifecycleConfiguration>%s</LifecycleConfiguration>".formatted(lifecycleRules));
            return;
        }
        String prefix = query.replaceFirst(".*prefix=([^&]*).*", "$1");
        Set<String> entries = new TreeSet<>();
        objects.subMap(prefix, prefix + Character.MAX_VALUE).forEach((key, contents) -> {
            int slashIndex = key.indexOf('/', prefix.length());
            entries.add(
                    slashIndex < 0
                            ? "<Contents><Key>%s</Key><Size>%d</Size></Contents>".formatted(key, contents.length)
                            : "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"
                                    .formatted(key.substring(0, slashIndex + 1)));
        });
        sendReply(exchange, 200, "<ListBucketResult>%s</ListBucketResult>".formatted(String.join("", entries)));
    }

    private void servePut(HttpExchange exchange, String key) throws IOException {
        if (Stream.of("Content-MD5", "x-amz-checksum-crc32").noneMatch(exchange.getRequestHeaders()::containsKey)) {
            sendError(exchange, 400, "InvalidRequest");
            return;
        }
        String signedChunks = "\r\n" + new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
        objects.put(
                key,
                signedChunks
                        .replaceAll("\r\n0;chunk-signature=\\w{64}\r\n\r\n|\r\n\\w+;chunk-signature=\\w{64}\r\n", "")
                        .getBytes(ISO_8859_1));
        sendReply(exchange, 200, "");
    }

    private static void sendReply(HttpExchange exchange, int statusCode, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.sendResponseHeaders(statusCode, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(ISO_8859_1));
        }
    }
}
