package dev.tessaline.server.resp.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.server.resp.TestServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestParserTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final BufferBudget budget = new BufferBudget(1 << 20, 1);
    private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
    private Spiller spiller;
    /** The chance that {@code parseInPieces} spills an incomplete request after a piece. */
    private double spillProbability;

    private int spillCount;
    private int maxPieceShift = 8;

    @BeforeEach
    void createSpiller(@TempDir Path directory) {
        spiller = new Spiller(new SpillFile(directory, 1 << 20), loopTasks::add, () -> {});
    }

    @Test
    void decodesARequestThatIsSpilledAtAnyByte() throws Exception {
        spillProbability = 0.05;
        for (int trial = 0; trial < 60; trial++) {
            maxPieceShift = trial % 2 == 0 ? 4 : 16;
            int paddingBytes = trial % 2 == 0 ? 0 : 40_000;
            List<List<String>> expected = Stream.generate(() -> createRequest().stream()
                            .map(text -> text.repeat(1 + random.nextInt(paddingBytes / 10 + 1)))
                            .toList())
                    .limit(4)
                    .toList();
            BufferBudget.Account account = budget.openAccount(() -> {});

            assertThat(parseInPieces(encodeRequests(expected), account)).isEqualTo(expected);
            assertThat(account.getUsedBytes()).isZero();
            account.close();
        }
        assertThat(spillCount).isGreaterThan(60);
    }

    @Test
    void shortArgumentsTakeLittleMoreHeapThanTheirLengths() {
        var arguments = new Arguments();
        for (int count = 1; count <= 200; count++) {
            arguments.addArgument(500);

            assertThat(arguments.getSizeBytes()).isLessThan(count * (500 + Arguments.OVERHEAD_BYTES) + 2048);
        }
    }

    @Test
    void requestThatOutgrowsItsEstimateWaitsInTheFile() throws Exception {
        String value = "x".repeat(500 << 10);
        ByteBuf input = Unpooled.copiedBuffer(
                TestServer.encodeCommand("SET", "k", "y".repeat(20_000), "IFEQ", value), StandardCharsets.US_ASCII);
        BufferBudget.Account account = budget.openAccount(() -> {});
        BufferBudget.Account other = budget.openAccount(() -> {});
        other.reserve(800 << 10);
        RequestParser parser = createParser(account);
        Arguments arguments = new Arguments();

        while (input.isReadable()) {
            assertThat(parser.readRequest(input, arguments, true)).isFalse();
            if (!parser.tryResume(arguments, true)) {
                loopTasks.take().run();
            }
        }
        assertThat(parser.tryResume(arguments, true)).isFalse();
        assertThat(account.isWaiting()).isTrue();
        assertThat(account.getUsedBytes()).isZero();

        other.close();
        while (!parser.tryResume(arguments, true)) {
            loopTasks.take().run();
        }
        assertThat(parser.readRequest(Unpooled.EMPTY_BUFFER, arguments, true)).isTrue();
        assertThat(arguments.getBytes(4)).asString().isEqualTo(value);
    }

    @Test
    void discardedRequestReleasesItsMemory() throws ProtocolException {
        BufferBudget.Account account = budget.openAccount(() -> {});
        RequestParser closingParser = createParser(account);
        ByteBuf input = Unpooled.copiedBuffer("*1\r\n$900000\r\nx", StandardCharsets.US_ASCII);
        Arguments arguments = new Arguments();
        assertThat(closingParser.readRequest(input, arguments, true)).isFalse();
        assertThat(closingParser.tryResume(arguments, true)).isTrue();
        assertThat(budget.isOverHalfFull()).isTrue();

        closingParser.discardPartialRequest();

        assertThat(account.getUsedBytes()).isZero();
        assertThat(budget.isOverHalfFull()).isFalse();
    }

    @Test
    void decodesBinaryRequestsWhereverTheInputIsSplit() throws ProtocolException {
        for (int trial = 0; trial < 500; trial++) {
            List<List<String>> expected =
                    Stream.generate(this::createRequest).limit(4).toList();
            BufferBudget.Account account = budget.openAccount(() -> {});
            assertThat(parseInPieces(encodeRequests(expected), account)).isEqualTo(expected);
            assertThat(account.getUsedBytes()).isZero();
        }
    }

    @Test
    void mutatedInputIsParsedOrRefusedWithinTheBudget() {
        String alphabet = "*$\r\n-09\"'\\ x";
        int protocolErrorCount = 0;
        for (int trial = 0; trial < 10_000; trial++) {
            StringBuilder input =
                    new StringBuilder(encodeRequests(List.of(createRequest())) + "SET \"a\\x41\" 'b'\r\n");
            for (int edit = random.nextInt(1, 8); edit > 0; edit--) {
                int index = random.nextInt(input.length());
                String replacement = String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())))
                        .repeat(random.nextInt(1, 9));
                input.replace(index, index + random.nextInt(3), replacement);
            }
            BufferBudget.Account account = budget.openAccount(() -> {});
            try {
                assertThat(parseInPieces(input.toString(), account)).noneMatch(List::isEmpty);
            } catch (ProtocolException _) {
                protocolErrorCount++;
            }
            assertThat(account.getUsedBytes()).isLessThanOrEqualTo(account.getMaxBytes());
            account.close();
        }
        assertThat(protocolErrorCount).isBetween(1000, 9900);
        assertThat(budget.openAccount(() -> {}).tryReserve(1 << 20, BufferBudget.Priority.OLDEST))
                .isTrue();
    }

    @Test
    void splitsInlineCommandsByTheQuotingRules() throws ProtocolException {
        assertThat(parseInPieces("\r\n*0\r\n  set \"a \\x41\\n\\\"\"  'b\\'\\n' \"\"\n", budget.openAccount(() -> {})))
                .containsExactly(List.of("set", "a A\n\"", "b'\\n", ""));
    }

    @Test
    void skipsARequestThatExceedsTheBudget() throws ProtocolException {
        String input = TestServer.encodeCommand("SET", "x".repeat(2 << 20), "PING\r\n") + "ECHO next\r\n";
        assertThat(parseInPieces(input, budget.openAccount(() -> {})))
                .containsExactly(List.of("ERR"), List.of("ECHO", "next"));
    }

    @Test
    void asksForARetryWhileOtherConnectionsHoldTheBudget() throws ProtocolException {
        budget.openAccount(() -> {}).reserve(800 << 10);
        String input = TestServer.encodeCommand("SET", "x".repeat(500 << 10), "PING\r\n") + "ECHO next\r\n";
        assertThat(parseInPieces(input, budget.openAccount(() -> {})))
                .containsExactly(List.of("OVERLOADED"), List.of("ECHO", "next"));
    }

    @Test
    void msetOfEqualValuesWaitsInsteadOfBeingRefused() throws ProtocolException {
        String value = "x".repeat(200 << 10);
        ByteBuf input = Unpooled.copiedBuffer(
                TestServer.encodeCommand("MSET", "a", value, "b", value, "c", value), StandardCharsets.US_ASCII);
        RequestParser parser = createParser(budget.openAccount(() -> {}));
        Arguments arguments = new Arguments();
        BufferBudget.Account other = budget.openAccount(() -> {});
        other.reserve(600 << 10);

        assertThat(parser.readRequest(input, arguments, true)).isFalse();
        assertThat(parser.tryResume(arguments, true)).isFalse();

        other.close();
        assertThat(parser.tryResume(arguments, true)).isTrue();
        budget.openAccount(() -> {}).reserve(1 << 20);
        assertThat(parser.readRequest(input, arguments, true)).isTrue();
    }

    @Test
    void longListOfEqualKeysWaitsInsteadOfBeingRefused() throws ProtocolException {
        budget.openAccount(() -> {}).reserve(600 << 10);
        String key = "$100\r\n" + "k".repeat(100) + "\r\n";
        ByteBuf input =
                Unpooled.copiedBuffer("*4001\r\n$6\r\nEXISTS\r\n" + key.repeat(4000), StandardCharsets.US_ASCII);
        RequestParser parser = createParser(budget.openAccount(() -> {}));
        Arguments arguments = new Arguments();

        boolean waiting = false;
        while (!waiting && !parser.readRequest(input, arguments, true)) {
            waiting = !parser.tryResume(arguments, true);
        }

        assertThat(waiting).isTrue();
    }

    @Test
    void longInlineCommandWaitsInsteadOfBeingRefused() throws ProtocolException {
        BufferBudget crowdedBudget = new BufferBudget(1 << 20, 1000);
        BufferBudget.Account other = crowdedBudget.openAccount(() -> {});
        other.reserve(2 << 20);
        RequestParser parser = createParser(crowdedBudget.openAccount(() -> {}));
        ByteBuf input = Unpooled.copiedBuffer("ECHO " + "x".repeat(60_000) + "\r\n", StandardCharsets.US_ASCII);
        Arguments arguments = new Arguments();

        assertThat(parser.readRequest(input, arguments, true)).isFalse();
        assertThat(parser.tryResume(arguments, true)).isFalse();

        other.close();
        assertThat(parser.tryResume(arguments, true)).isTrue();
        assertThat(parser.readRequest(input, arguments, true)).isTrue();
        assertThat(arguments.getLength(1)).isEqualTo(60_000);
    }

    @Test
    void inlineCommandWithoutRoomIsNoProtocolError() throws ProtocolException {
        BufferBudget crowdedBudget = new BufferBudget(1 << 20, 1000);
        crowdedBudget.openAccount(() -> {}).reserve(2 << 20);

        assertThat(parseInPieces(
                        "SET key " + "*1".repeat(10_000) + "\r\nECHO next\r\n", crowdedBudget.openAccount(() -> {})))
                .containsExactly(List.of("OVERLOADED"), List.of("ECHO", "next"));
    }

    @Test
    void rejectsMalformedInput() {
        Map<String, String> errorByInput = Map.of(
                "*1048577\r\n",
                "invalid multibulk length",
                "*" + "9".repeat(100),
                "invalid multibulk length",
                "*1\r\n$-1\r\n",
                "invalid bulk length",
                "*1\r\n$99999999999999999999\r\n",
                "invalid bulk length",
                "*1\r\n$1\r\nab\r\n",
                "expected CRLF",
                "*1\r\n\n",
                "expected '$'",
                "GET \"a\r\n",
                "unbalanced quotes",
                "x".repeat(70_000),
                "too big inline request");
        errorByInput.forEach(
                (input, error) -> assertThatThrownBy(() -> parseInPieces(input, budget.openAccount(() -> {})))
                        .hasMessageContaining(error));
    }

    private RequestParser createParser(BufferBudget.Account account) {
        return new RequestParser(
                account,
                spiller,
                arguments -> arguments.isKeyword(0, "mset") ? 2 : arguments.isKeyword(0, "exists") ? 1 : 0);
    }

    private void runLoopTask() {
        try {
            loopTasks.take().run();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private List<String> createRequest() {
        return Stream.generate(() -> {
                    byte[] bytes = new byte[random.nextInt(20)];
                    random.nextBytes(bytes);
                    return new String(bytes, StandardCharsets.ISO_8859_1);
                })
                .limit(random.nextInt(1, 5))
                .toList();
    }

    private static String encodeRequests(List<List<String>> requests) {
        return requests.stream()
                .map(request -> TestServer.encodeCommand(request.toArray(String[]::new)))
                .collect(Collectors.joining());
    }

    /** A refused request appears as its error code. */
    private List<List<String>> parseInPieces(String input, BufferBudget.Account account) throws ProtocolException {
        RequestParser parser = createParser(account);
        ByteBuf bytes = Unpooled.wrappedBuffer(input.getBytes(StandardCharsets.ISO_8859_1));
        List<List<String>> requests = new ArrayList<>();
        Arguments arguments = new Arguments();
        ByteBuf piece = Unpooled.EMPTY_BUFFER;
        while (piece.isReadable() || bytes.isReadable() || parser.hasSpilledRequest()) {
            piece = piece.isReadable()
                    ? piece
                    : bytes.readSlice(Math.min(bytes.readableBytes(), 1 << random.nextInt(maxPieceShift)));
            try {
                if (spillProbability > 0 && !parser.isPaused() && random.nextDouble() < spillProbability) {
                    spillCount += parser.trySpill(arguments) ? 1 : 0;
                }
                while (parser.isPaused() && !parser.tryResume(arguments, true)) {
                    if (account.isWaiting()) {
                        throw parser.refuseForLackOfMemory();
                    }
                    runLoopTask();
                }
                if (parser.readRequest(piece, arguments, true)) {
                    requests.add(arguments.asList().stream()
                            .map(argument -> new String(argument, StandardCharsets.ISO_8859_1))
                            .toList());
                    arguments.clear();
                }
            } catch (CommandException e) {
                arguments.clear();
                requests.add(List.of(((Reply.Failure) e.toReply()).code()));
            }
        }
        return requests;
    }
}
