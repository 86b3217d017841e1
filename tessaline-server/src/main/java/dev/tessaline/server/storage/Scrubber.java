package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.log.LogReader;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log and the tables from disk in small steps, so that damage is found while the other replicas are still
 * intact. It begins at a random token, which gives a node that restarts often the same coverage. Confined to one thread.
 */
final class Scrubber implements Runnable {
    static final Duration START_DELAY = Duration.ofMinutes(10);
    static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
    private static final int STEP_BYTES = 512 << 10;

    private final RecordDatabase records;
    private final StorageHealth health;
    private @Nullable Key lastKey = new Key(ThreadLocalRandom.current().nextLong(), new byte[0]);
    private long logPosition;

    Scrubber(RecordDatabase records, StorageHealth health) {
        this.records = records;
        this.health = health;
    }

    @Override
    public void run() {
        try {
            verifyLogStep();
            verifyTablesStep();
        } catch (IOException e) {
            LOGGER.warn(
                    "The scrub cannot verify the records: {}",
                    health.reportFailure(e).getMessage());
        } catch (RuntimeException e) {
            // The scheduler would discard the exception, and never run the scrub again.
            LOGGER.error("A step of the scrub failed", e);
        }
    }

    private void verifyLogStep() throws IOException {
        long end = records.getPosition();
        long start = Math.max(logPosition, records.hot().getLog().getHead());
        try (LogReader reader = records.hot().getLog().openReader(STEP_BYTES)) {
            long next = reader.verifyFrames(start, Math.min(end, start + STEP_BYTES));
            logPosition = next < end ? next : 0;
        }
    }

    private void verifyTablesStep() throws IOException {
        Page<KeyedValue> page = records.cold().scan(ScanKind.RECORDS, RangeSet.ALL, lastKey, STEP_BYTES);
        lastKey = page.complete() ? null : page.items().getLast().key();
    }
}
