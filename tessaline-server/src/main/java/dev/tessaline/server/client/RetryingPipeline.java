package dev.tessaline.server.client;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.ClientException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines idempotent commands and survives temporary errors and the death of a node. After a failure it resends the
 * failed command and every later one to the next address, so that commands on one key still take effect in order.
 * Confined to one thread.
 */
public final class RetryingPipeline implements AutoCloseable {
    /**
     * The request bytes sent before replies are read. They must fit in the socket buffers: a node stops reading from a
     * client that does not read its replies.
     */
    private static final int WINDOW_BYTES = 64 << 10;

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    /** Receives the reply to each command once, in order. */
    @FunctionalInterface
    public interface ReplyHandler {
        void handleReply(List<byte[]> command, @Nullable Object reply) throws IOException;
    }

    private final List<NodeAddress> addresses;
    private final ClientSettings settings;
    private final ClusterIdentity cluster;
    private final Duration retryTimeout;
    private int addressIndex;
    private NodeClient client;
    private boolean connectionPrepared;

    public RetryingPipeline(
            List<NodeAddress> addresses, int firstAddressIndex, ClientSettings settings, ClusterIdentity cluster) {
        this(addresses, firstAddressIndex, settings, cluster, RETRY_TIMEOUT);
    }

    RetryingPipeline(
            List<NodeAddress> addresses,
            int firstAddressIndex,
            ClientSettings settings,
            ClusterIdentity cluster,
            Duration retryTimeout) {
        this.retryTimeout = retryTimeout;
        this.cluster = cluster;
        this.addresses = addresses;
        this.settings = settings;
        this.addressIndex = firstAddressIndex % addresses.size();
        this.client = new NodeClient(addresses.get(addressIndex), settings);
    }

    /** Runs {@code commands}, and fails on a permanent error or when no command has succeeded for a minute, nor at any address. */
    public void executeCommands(List<List<byte[]>> commands, ReplyHandler handler)
            throws IOException, InterruptedException {
        executeCommands(commands, handler, _ -> false);
    }

    /**
     * Like the other method, but {@code handler} gets an error that satisfies {@code isAccepted} as its reply, unless the
     * command may have been sent before.
     */
    public void executeCommands(
            List<List<byte[]>> commands, ReplyHandler handler, Predicate<ClientException> isAccepted)
            throws IOException, InterruptedException {
        int nextIndex = 0;
        int windowEndIndex = 0;
        int resentEndIndex = 0;
        long progressTimeNanos = System.nanoTime();
        int failureCount = 0;
        while (nextIndex < commands.size()) {
            try {
                prepareConnection();
                windowEndIndex = findWindowEnd(commands, nextIndex);
                commands.subList(nextIndex, windowEndIndex).forEach(client::sendCommand);
                for (; nextIndex < windowEndIndex; nextIndex++) {
                    handler.handleReply(
                            commands.get(nextIndex), readReply(nextIndex < resentEndIndex ? _ -> false : isAccepted));
                    progressTimeNanos = System.nanoTime();
                    failureCount = 0;
                }
            } catch (ClientException failure) {
                resentEndIndex = Math.max(resentEndIndex, windowEndIndex);
                // Two hosts that do not answer take the whole retry timeout.
                failureCount++;
                if (failure.getKind() == Kind.PERMANENT
                        || (failureCount >= addresses.size()
                                && System.nanoTime() - progressTimeNanos > retryTimeout.toNanos())) {
                    throw failure;
                }
                switchAddress();
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** Runs one command whose reply is an array. */
    public List<?> executeListCommand(Object... arguments) throws IOException, InterruptedException {
        List<Object> elements = new ArrayList<>();
        executeCommands(
                List.of(NodeClient.createCommand(arguments)),
                (_, reply) -> elements.addAll((List<?>) Objects.requireNonNull(reply)));
        return elements;
    }

    /** Without the request, a node takes a file whose keys are all in some nodes' slots for the work of a cluster client. */
    private void prepareConnection() {
        if (!connectionPrepared) {
            cluster.checkNode(client);
            connectionPrepared = true;
        }
    }

    private @Nullable Object readReply(Predicate<ClientException> isAccepted) {
        try {
            return client.readReply();
        } catch (ClientException failure) {
            if (isAccepted.test(failure)) {
                return failure;
            }
            throw failure;
        }
    }

    /** Returns the index of the first command after the window that begins at {@code startIndex}. */
    private static int findWindowEnd(List<List<byte[]>> commands, int startIndex) {
        int index = startIndex;
        for (long sentBytes = 0; index < commands.size() && sentBytes < WINDOW_BYTES; index++) {
            sentBytes += estimateSizeBytes(commands.get(index));
        }
        return index;
    }

    /** Returns the approximate encoded size of {@code command}. */
    public static long estimateSizeBytes(List<byte[]> command) {
        long sizeBytes = 0;
        for (byte[] argument : command) {
            sizeBytes += argument.length + "$999\r\n\r\n".length();
        }
        return sizeBytes;
    }

    private void switchAddress() {
        client.close();
        connectionPrepared = false;
        addressIndex = (addressIndex + 1) % addresses.size();
        client = new NodeClient(addresses.get(addressIndex), settings);
    }

    @Override
    public void close() {
        client.close();
    }
}
