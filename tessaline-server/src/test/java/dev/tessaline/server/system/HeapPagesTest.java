package dev.tessaline.server.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.storage.ChildJvm;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HeapPagesTest {
    private static final long HEAP_BYTES = 128 << 20;

    /** The JVM's statistics omit the unused end of a region, so this fills the heap. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 530_000, 700_000, 1 << 20, (2 << 20) + 1})
    void paddedSizeTellsHowManyArraysFitInAHeapOfG1(int lengthBytes, @TempDir Path directory) throws Exception {
        ChildJvm.runMain(
                HeapPagesTest.class,
                Long.toString(HEAP_BYTES),
                Map.of("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC -XX:G1HeapRegionSize=2m"),
                directory,
                Integer.toString(lengthBytes));
    }

    public static void main(String[] arguments) {
        int lengthBytes = Integer.parseInt(arguments[1]);
        byte[][] arrays = new byte[(int) (HEAP_BYTES / lengthBytes)][];
        int count = 0;
        try {
            for (; count < arrays.length; count++) {
                arrays[count] = new byte[lengthBytes];
            }
        } catch (OutOfMemoryError _) {
            arrays = null;
        }

        assertThat((long) count * HeapPages.getPaddedBytes(lengthBytes)).isBetween(HEAP_BYTES * 85 / 100, HEAP_BYTES);
    }
}
