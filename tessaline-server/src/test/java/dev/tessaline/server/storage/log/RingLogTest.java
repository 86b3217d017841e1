package dev.tessaline.server.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reopens a log whose laps grow, shrink and skip, after torn writes and after damage. {@code -Dtessaline.storage.seeds=N} runs more seeds. */
@Tag("slow")
class RingLogTest {
    private static final int STEP_COUNT = 300;
    private static final int USABLE_BYTES = 16 << 10;
    private static final int SECTOR_BYTES = 512;

    private record Frame(long position, ByteBuffer payload) {}

    @TempDir
    Path directory;

    private final Deque<Frame> frames = new ArrayDeque<>();
    private RandomGenerator random;
    private RingLog log;
    private long head;

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("tessaline.storage.seeds", 3));
    }

    @AfterEach
    void closeLog() throws IOException {
        log.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    void keepsEveryDurableFrameOrReportsCorruption(long seed) throws IOException {
        random = new SplittableRandom(seed);
        log = openAndCheckLog();
        for (int step = 0; step < STEP_COUNT; step++) {
            if (log.isResizable() && random.nextInt(3) == 0) {
                log.setUsableBytes(random.nextInt(USABLE_BYTES, 4 * USABLE_BYTES));
            }
            if (log.canSkip() && log.getUsableBytes() <= 5 * USABLE_BYTES && random.nextInt(8) == 0) {
                log.requestSkip();
            }
            switch (random.nextInt(10)) {
                case 0, 1 -> tearNextWrite();
                case 2 -> checkDamageToEarlierFrame();
                case 3 -> IntStream.range(0, random.nextInt(frames.size() + 1)).forEach(_ -> dropOldestFrame());
                default -> frames.add(appendFrame());
            }
        }
    }

    private Frame appendFrame() throws IOException {
        byte[] payload = new byte[Long.BYTES * random.nextInt(2 * SECTOR_BYTES / Long.BYTES, 1000)];
        random.nextBytes(payload);
        while (!log.hasSpace(payload.length, 0)) {
            dropOldestFrame();
        }
        MemorySegment.copy(
                MemorySegment.ofArray(payload), 0, log.getFrameBuffer(), log.getPayloadOffset(), payload.length);
        return new Frame(log.append(payload.length).position(), ByteBuffer.wrap(payload));
    }

    private void dropOldestFrame() {
        frames.removeFirst();
        head = frames.isEmpty() ? log.getTail() : frames.getFirst().position();
        log.advanceHead(head);
    }

    /** Restores the old contents of random sectors, one of which lies within the frame. */
    private void tearNextWrite() throws IOException {
        byte[] before = Files.readAllBytes(getFile());
        long lostOffset = LogFile.alignUp(log.getOffset(log.getTail()) + random.nextInt(2), SECTOR_BYTES);
        appendFrame();
        byte[] after = Files.readAllBytes(getFile());
        byte[] old = Arrays.copyOf(before, after.length);
        for (int offset = 0; offset < after.length; offset += SECTOR_BYTES) {
            if (offset == lostOffset || random.nextBoolean()) {
                System.arraycopy(old, offset, after, offset, SECTOR_BYTES);
            }
        }
        if (lostOffset == 0 && random.nextBoolean()) {
            Arrays.fill(after, 0, SECTOR_BYTES, (byte) 0);
        }
        Files.write(getFile(), after, StandardOpenOption.WRITE);
        try (RingLog _ = log) {
            log = openAndCheckLog();
        }
    }

    private void checkDamageToEarlierFrame() throws IOException {
        if (frames.size() > 1) {
            byte[] intact = Files.readAllBytes(getFile());
            byte[] damaged = intact.clone();
            long position = random.nextBoolean()
                    ? head
                    : List.copyOf(frames).get(frames.size() - 2).position();
            damaged[(int) log.getOffset(position) + random.nextInt(2 * FrameHeader.BYTES)]++;
            Files.write(getFile(), damaged, StandardOpenOption.WRITE);
            assertThatThrownBy(this::openAndCheckLog).isInstanceOf(CorruptionException.class);
            Files.write(getFile(), intact, StandardOpenOption.WRITE);
        }
    }

    private RingLog openAndCheckLog() throws IOException {
        try (var resources = new ResourceScope()) {
            RingLog opened = resources.add(new RingLog(getFile(), head, USABLE_BYTES));
            List<Frame> replayed = new ArrayList<>();
            opened.replayFrames((frame, offset) -> replayed.add(new Frame(
                    frame.position(),
                    ByteBuffer.wrap(opened.getFrameBuffer()
                            .asSlice(offset, frame.payloadBytes())
                            .toArray(ValueLayout.JAVA_BYTE)))));
            assertThat(replayed).containsExactlyElementsOf(frames);
            try (LogReader reader = opened.openReader(0)) {
                assertThat(reader.verifyFrames(head, opened.getTail())).isEqualTo(opened.getTail());
            }
            resources.release();
            return opened;
        }
    }

    private Path getFile() {
        return directory.resolve("ring.log");
    }
}
