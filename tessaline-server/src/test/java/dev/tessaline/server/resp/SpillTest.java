package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.TestServer.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.server.resp.TestServer.Client;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command waits for memory that only another client can free. The server's clock is stopped, so no wait ends by a refusal. */
class SpillTest {
    private static final int BUFFER_BYTES = 4 << 20;

    @TempDir
    private Path directory;

    private TestServer server;

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void commandThatNeedsAllBuffersPassesStalledUploadsWhichThenFinish() throws Exception {
        startServer(directory);
        List<Client> uploaders = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            uploaders.add(server.connect());
            uploaders.getLast().send(encodeUpload(index).substring(0, 20_000));
        }

        assertThat(run(server.connect(), "SET", "large", createValue(9, 4_000_000)))
                .isEqualTo("+OK");

        for (int index = 0; index < uploaders.size(); index++) {
            uploaders.get(index).send(encodeUpload(index).substring(20_000) + "GET upload" + index + "\r\n");
            assertThat(uploaders.get(index).readReply()).isEqualTo("+OK");
            assertThat(uploaders.get(index).readReply().equals(createValue(index, 1_000_000)))
                    .isTrue();
        }
        awaitOpenFileCount(0);
    }

    @Test
    void spilledUploadRunsAfterItsClientHasEndedItsOutput() throws Exception {
        startServer(directory);
        Client uploader = startSpilledUpload();

        uploader.send(encodeUpload(0).substring(20_000));
        uploader.socket.shutdownOutput();

        assertThat(uploader.readReply()).isEqualTo("+OK");
        assertThat(uploader.isClosedByServer()).isTrue();
    }

    /** Its client has given it up, and may have written the key again elsewhere. */
    @Test
    void spilledUploadOfAClosedClientIsNotAppliedLate() throws Exception {
        startServer(directory);
        Client uploader = startSpilledUpload();
        server.connect().send(encodeCommand("SET", "blocked", createValue(1, 3_500_000)));
        server.service.awaitRequests(2);
        uploader.send(encodeUpload(0).substring(20_000));
        uploader.socket.close();
        Thread.sleep(200);

        server.advanceClock(Duration.ofSeconds(3));
        server.service.releaseBlocked();

        awaitOpenFileCount(0);
        Thread.sleep(200);
        assertThat(server.connect().runInline("EXISTS upload0")).isEqualTo(":0");
    }

    @Test
    void fileHasNoNameAndClosesWithItsLastConnection() throws Exception {
        startServer(directory);
        Client uploader = startSpilledUpload();
        assertThat(directory).isEmptyDirectory();

        uploader.socket.close();

        awaitOpenFileCount(0);
    }

    @Test
    @Tag("slow")
    void pipelineThatIsSentBeforeItIsReadMayExceedTheBuffers() throws Exception {
        startServer(directory);
        checkUnreadPipeline(12, 24);
        awaitOpenFileCount(0);
    }

    @Test
    @Tag("slow")
    void repliesStayOnTheHeapIfTheFileCannotBeCreated() throws Exception {
        startServer(directory.resolve("missing"));
        Client reader = connectWithSmallReceiveBuffer();
        String value = createValue(0, 1_000_000);
        assertThat(run(reader, "SET", "large", value)).isEqualTo("+OK");

        reader.send("MGET large large large large\r\n".repeat(3));
        Thread.sleep(1000);

        for (int count = 0; count < 3; count++) {
            assertThat(reader.readReply().equals("*" + List.of(value, value, value, value)))
                    .isTrue();
        }
    }

    /** Each client pauses at random within its requests and replies, which together are many times the buffers. */
    @Test
    @Tag("slow")
    void pausingClientsGetEveryReplyIntact() throws Exception {
        startServer(directory);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> results = new ArrayList<>();
            for (int seed = 0; seed < 10; seed++) {
                int clientSeed = seed;
                results.add(executor.submit(() -> {
                    runPausingClient(clientSeed);
                    return null;
                }));
            }
            for (Future<?> result : results) {
                assertThat(result).succeedsWithin(Duration.ofMinutes(2));
            }
        }
        awaitOpenFileCount(0);
    }

    private void runPausingClient(int seed) throws Exception {
        var random = new SplittableRandom(seed);
        try (Socket socket = connectWithSmallReceiveBuffer().socket) {
            var client = new Client(socket);
            for (int round = 0; round < 5; round++) {
                int keyCount = random.nextBoolean() ? 3 : 400;
                List<String> mset = new ArrayList<>(List.of("MSET"));
                List<String> mget = new ArrayList<>(List.of("MGET"));
                List<String> values = new ArrayList<>();
                for (int index = 0; index < keyCount; index++) {
                    values.add(createValue(random.nextInt(), random.nextInt(2_400_000 / keyCount)));
                    mget.add(seed + ":" + index);
                    mset.addAll(List.of(mget.getLast(), values.getLast()));
                }
                String request = encodeCommand(mset.toArray(String[]::new))
                        + encodeCommand(mget.toArray(String[]::new)).repeat(3);
                byte[] expected = ("+OK\r\n"
                                + encodeCommand(values.toArray(String[]::new)).repeat(3))
                        .getBytes(StandardCharsets.ISO_8859_1);
                int requestOffset = random.nextInt(request.length());
                int replyOffset = random.nextInt(expected.length);
                byte[] actual = new byte[expected.length];

                client.send(request.substring(0, requestOffset));
                Thread.sleep(random.nextInt(700));
                client.send(request.substring(requestOffset));
                socket.getInputStream().readNBytes(actual, 0, replyOffset);
                Thread.sleep(random.nextInt(700));
                socket.getInputStream().readNBytes(actual, replyOffset, actual.length - replyOffset);

                assertThat(Arrays.mismatch(actual, expected))
                        .as("first wrong byte of seed %d in round %d", seed, round)
                        .isEqualTo(-1);
            }
        }
    }

    private void checkUnreadPipeline(int readCount, int writeCount) throws IOException {
        Client client = connectWithSmallReceiveBuffer();
        for (int index = 0; index < readCount; index++) {
            assertThat(run(client, "SET", "key" + index, createValue(index, 1_000_000)))
                    .isEqualTo("+OK");
        }
        for (int index = 0; index < readCount; index++) {
            client.send("GET key" + index + "\r\n");
        }
        client.send(encodeUpload(0).repeat(writeCount));

        for (int index = 0; index < readCount; index++) {
            assertThat(client.readReply().equals(createValue(index, 1_000_000))).isTrue();
        }
        for (int count = 0; count < writeCount; count++) {
            assertThat(client.readReply()).isEqualTo("+OK");
        }
    }

    private void startServer(Path spillDirectory) throws IOException {
        server = new TestServer(TestServer.createSettings(1000, BUFFER_BYTES).withSpillDirectory(spillDirectory));
        server.startServing(new TestClusterView(3));
        server.stopClock();
    }

    private Client startSpilledUpload() throws Exception {
        Client uploader = server.connect();
        uploader.send(encodeUpload(0).substring(0, 20_000));
        Client other = server.connect();
        for (int count = 0; count < 20; count++) {
            assertThat(other.runInline("PING")).isEqualTo("+PONG");
        }
        assertThat(run(other, "SET", "large", createValue(9, 4_000_000))).isEqualTo("+OK");
        awaitOpenFileCount(1);
        return uploader;
    }

    private Client connectWithSmallReceiveBuffer() throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(64 << 10);
        socket.setSendBufferSize(64 << 10);
        socket.connect(server.address);
        return new Client(socket);
    }

    private void awaitOpenFileCount(int expectedCount) throws Exception {
        for (int attempt = 0; attempt < 3000 && countOpenFiles() != expectedCount; attempt++) {
            Thread.sleep(10);
        }
        assertThat(countOpenFiles()).isEqualTo(expectedCount);
    }

    private long countOpenFiles() throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.filter(this::isInDirectory).count();
        }
    }

    private boolean isInDirectory(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath());
        } catch (IOException _) {
            return false;
        }
    }

    private static String run(Client client, String... arguments) throws IOException {
        client.send(encodeCommand(arguments));
        return client.readReply();
    }

    private static String encodeUpload(int index) {
        return encodeCommand("SET", "upload" + index, createValue(index, 1_000_000));
    }

    private static String createValue(int seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
