package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.ClientException.Kind;
import dev.tessaline.server.resp.session.Passwords;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;

/**
 * A connection to one node, opened on first use and again after a failure. Every failure is a {@link ClientException}.
 * Confined to one thread.
 */
public final class NodeClient implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    private static final int REPLY_TIMEOUT_MILLIS = 30_000;
    private static final Set<String> TEMPORARY_ERROR_CODES = Set.of("NOQUORUM", "UNCERTAIN", "OVERLOADED", "NOTREADY");

    private static final Set<String> AUTHENTICATION_ERROR_CODES = Set.of("NOAUTH", "NOPERM", "WRONGPASS");

    private final NodeAddress address;
    private final ClientSettings settings;
    private final int timeoutMillis;
    private @Nullable Connection connection;

    public NodeClient(NodeAddress address, ClientSettings settings) {
        this(address, settings, REPLY_TIMEOUT_MILLIS);
    }

    /** A read or write fails after {@code timeoutMillis} without progress. */
    public NodeClient(NodeAddress address, ClientSettings settings, int timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
        this.address = address;
        this.settings = settings;
    }

    public NodeAddress getAddress() {
        return address;
    }

    /** Encodes a command. A {@code byte[]} is sent as it is, and any other argument as its text in UTF-8. */
    public static List<byte[]> createCommand(Object... arguments) {
        List<byte[]> command = new ArrayList<>();
        for (Object argument : arguments) {
            command.add(
                    argument instanceof byte[] bytes
                            ? bytes
                            : argument.toString().getBytes(UTF_8));
        }
        return command;
    }

    /** Runs one command and returns its reply as {@link #readReply} does. */
    public @Nullable Object executeCommand(Object... arguments) {
        sendCommand(createCommand(arguments));
        return readReply();
    }

    /** Buffers {@code command}; {@link #readReply} flushes the buffer. */
    void sendCommand(List<byte[]> command) {
        try {
            getConnection()
                    .sendCommand(
                            command::getFirst,
                            command.subList(1, command.size()).toArray(byte[][]::new));
        } catch (JedisException failure) {
            throw translateFailure(failure);
        }
    }

    /** Returns the next reply: a {@code byte[]}, a {@code Long}, a list of replies or null. */
    @Nullable
    Object readReply() {
        try {
            return getConnection().getOne();
        } catch (JedisException failure) {
            throw translateFailure(failure);
        }
    }

    private Connection getConnection() {
        if (connection != null) {
            return connection;
        }
        Socket socket = openSocket();
        Connection newConnection = new Connection(() -> socket);
        connection = newConnection;
        Passwords passwords = settings.credentials().passwords();
        if (!passwords.admin().isEmpty()) {
            executeCommand("AUTH", "admin", passwords.admin().getFirst());
        } else if (!passwords.client().isEmpty()) {
            executeCommand("AUTH", passwords.client().getFirst());
        } else if (!passwords.readOnly().isEmpty()) {
            executeCommand("AUTH", passwords.readOnly().getFirst());
        }
        return newConnection;
    }

    private Socket openSocket() {
        try {
            Socket socket = new WriteTimeoutSocket();
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(timeoutMillis);
            SSLSocketFactory tlsSocketFactory = settings.tlsSocketFactory();
            return tlsSocketFactory == null ? socket : startTls(socket, tlsSocketFactory);
        } catch (SSLException failure) {
            // A node that dies during the handshake gives one of these causes, and an alert or a bad certificate none.
            boolean disconnected =
                    failure.getCause() instanceof EOFException || failure.getCause() instanceof SocketException;
            throw new ClientException(
                    disconnected ? Kind.CONNECTION : Kind.PERMANENT,
                    "TLS handshake with %s failed: %s".formatted(address, failure.getMessage()),
                    failure);
        } catch (IOException failure) {
            throw new ClientException(
                    Kind.CONNECTION,
                    "cannot connect to %s (%s); check that the node is running and that --host is its client address"
                            .formatted(address, failure.getMessage()),
                    failure);
        }
    }

    private Socket startTls(Socket socket, SSLSocketFactory factory) throws IOException {
        SSLSocket tlsSocket = (SSLSocket) factory.createSocket(socket, address.host(), address.port(), true);
        SSLParameters parameters = tlsSocket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tlsSocket.setSSLParameters(parameters);
        tlsSocket.startHandshake();
        return tlsSocket;
    }

    private ClientException translateFailure(JedisException failure) {
        String message = String.valueOf(failure.getMessage());
        if (failure instanceof JedisConnectionException) {
            close();
            return new ClientException(
                    Kind.CONNECTION,
                    "connection to %s failed (%s); check that it is a client port and whether it needs --tls"
                            .formatted(address, message),
                    failure);
        }
        String code = message.split(" ", 2)[0];
        if (AUTHENTICATION_ERROR_CODES.contains(code)) {
            message +=
                    " (data commands take --password; administrative commands take --admin-password or --cluster-secret)";
        }
        return new ClientException(
                TEMPORARY_ERROR_CODES.contains(code) ? Kind.TEMPORARY : Kind.PERMANENT,
                message.replaceFirst("^ERR ", ""),
                failure);
    }

    @Override
    public void close() {
        if (connection != null) {
            try {
                connection.forceDisconnect();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            } finally {
                connection = null;
            }
        }
    }
}
