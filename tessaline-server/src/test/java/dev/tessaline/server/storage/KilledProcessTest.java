package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that writes and checkpoints continuously, and checks that it left the state of the model. */
class KilledProcessTest {
    private static final long SEED = 1;

    @TempDir
    Path directory;

    private boolean withPromises;

    /** Applies the mutations of the model from a given index on, and prints the count after each acknowledgement. */
    static final class Writer {
        private Writer() {}

        public static void main(String[] arguments) throws IOException {
            var store = new TestStore(Path.of(arguments[0]));
            var model = new StoreModel(SEED, Boolean.parseBoolean(arguments[2]));
            for (int count = 1; !System.out.checkError(); count++) {
                Mutation mutation = model.createMutation();
                if (count > Integer.parseInt(arguments[1])) {
                    TestStore.mutate(done -> StoreModel.submit(store.session, mutation, done));
                    System.out.println(count);
                }
            }
        }
    }

    @Test
    @Tag("slow")
    void losesNoAcknowledgedMutationWhileTheLogChangesItsSize() throws Exception {
        try (var store = new TestStore(directory)) {
            store.activateLatestFormat();
        }
        killAndCheckWriters();
    }

    @Test
    void losesNoAcknowledgedMutation() throws Exception {
        killAndCheckWriters();
    }

    @Test
    @Tag("slow")
    void losesNoAcknowledgedPromise() throws Exception {
        withPromises = true;
        killAndCheckWriters();
    }

    private void killAndCheckWriters() throws Exception {
        var model = new StoreModel(SEED, withPromises);
        var random = new SplittableRandom(SEED);
        int appliedCount = 0;
        for (int round = 0; round < Integer.getInteger("tessaline.storage.kills", 2); round++) {
            int acknowledgedCount = runAndKillWriter(appliedCount, appliedCount + random.nextInt(30, 150));
            for (; appliedCount < acknowledgedCount; appliedCount++) {
                model.apply(model.createMutation());
            }
            List<KeyedValue> withoutLast = model.scan(TokenRange.ALL);
            Mutation unacknowledged = model.createMutation();
            model.apply(unacknowledged);
            appliedCount++;
            try (var store = new TestStore(directory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.scanAll()).isIn(withoutLast, model.scan(TokenRange.ALL));
                TestStore.mutate(done -> StoreModel.submit(store.session, unacknowledged, done));
            }
        }
    }

    /** Returns the last count that the writer printed. */
    private int runAndKillWriter(int appliedCount, int killCount) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-Xmx256m",
                        "--class-path=" + System.getProperty("java.class.path"),
                        Writer.class.getName(),
                        directory.toString(),
                        Integer.toString(appliedCount),
                        Boolean.toString(withPromises))
                .redirectErrorStream(true)
                .start();
        int count = appliedCount;
        try (BufferedReader output = process.inputReader()) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                count = Integer.parseInt(line);
                if (count == killCount) {
                    process.toHandle().destroyForcibly();
                }
            }
        }
        process.waitFor();
        assertThat(count).isGreaterThanOrEqualTo(killCount);
        assertThat(directory).isDirectoryNotContaining("glob:**/librocksdb*");
        return count;
    }
}
