package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLParameters;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** A connection to one server of a {@link RedisSource}. Each failure is an {@link IOException} that names the server. */
public final class RedisConnection implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    private static final int REPLY_TIMEOUT_MILLIS = 30_000;

    private final String address;
    private final Connection connection;

    @SuppressWarnings("deprecation") // The replacement of these TLS settings takes key stores, not PEM certificates.
    public RedisConnection(RedisSource source, String address) throws IOException {
        this.address = address;
        var tlsParameters = new SSLParameters();
        tlsParameters.setEndpointIdentificationAlgorithm("HTTPS");
        DefaultJedisClientConfig config = DefaultJedisClientConfig.builder()
                .serverDefaultProtocol()
                .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
                .connectionTimeoutMillis(CONNECT_TIMEOUT_MILLIS)
                .socketTimeoutMillis(REPLY_TIMEOUT_MILLIS)
                .user(source.user())
                .password(source.password())
                .database(source.databaseIndex())
                .ssl(source.tlsSocketFactory() != null)
                .sslSocketFactory(source.tlsSocketFactory())
                .sslParameters(tlsParameters)
                .build();
        connection = translateFailure(() -> new Connection(HostAndPort.from(address), config));
    }

    public String getAddress() {
        return address;
    }

    /** Pipelines {@code commands}. An error reply is an element of the result. */
    public List<Object> executeCommands(List<List<byte[]>> commands) throws IOException {
        return translateFailure(() -> {
            for (List<byte[]> command : commands) {
                connection.sendCommand(
                        command::getFirst, command.subList(1, command.size()).toArray(byte[][]::new));
            }
            return connection.getMany(commands.size());
        });
    }

    public Object executeCommand(Object... arguments) throws IOException {
        return checkReply(
                executeCommands(List.of(NodeClient.createCommand(arguments))).getFirst());
    }

    public String executeTextCommand(Object... arguments) throws IOException {
        return new String((byte[]) executeCommand(arguments), UTF_8);
    }

    /** Returns the fields of one {@code section} of INFO. */
    public Map<String, String> fetchInfo(String section) throws IOException {
        return executeTextCommand("INFO", section)
                .lines()
                .map(line -> line.split(":", 2))
                .filter(field -> field.length == 2)
                .collect(Collectors.toMap(field -> field[0], field -> field[1], (first, _) -> first));
    }

    /** Returns {@code reply} unless it is an error. */
    public Object checkReply(Object reply) throws IOException {
        if (reply instanceof JedisDataException failure) {
            throw createFailure(failure);
        }
        return reply;
    }

    public static boolean isError(Object reply, String prefix) {
        return reply instanceof JedisDataException failure
                && String.valueOf(failure.getMessage()).startsWith(prefix);
    }

    private <T> T translateFailure(Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (JedisException failure) {
            throw createFailure(failure);
        }
    }

    private IOException createFailure(JedisException failure) {
        String message = String.valueOf(failure.getMessage());
        String advice = switch (message.split(" ", 2)[0]) {
            case "NOAUTH", "WRONGPASS" -> "check --source-user and --source-password";
            case "MOVED", "ASK" -> RedisTopology.CHANGE_ADVICE;
            default -> failure instanceof JedisDataException ? "" : "check --source, and whether it needs --source-tls";
        };
        return new IOException("%s: %s%s".formatted(address, message, advice.isEmpty() ? "" : "; " + advice), failure);
    }

    @Override
    public void close() throws IOException {
        connection.forceDisconnect();
    }
}
