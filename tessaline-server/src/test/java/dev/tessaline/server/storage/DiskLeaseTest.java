package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DiskLease;
import dev.tessaline.server.storage.directory.DiskProof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process whose volume may be in use on another machine answers no read from its memory. */
class DiskLeaseTest {
    private static final KeyedValue RECORD = TestStore.createRecords(0, 1, 10).getFirst();

    @TempDir
    Path directory;

    private volatile long monotonicSeconds;
    private volatile long wallSeconds;

    @ParameterizedTest
    @CsvSource({"31, 0", "0, 31"})
    @Tag("slow")
    void refusesReadsOnceNoWriteHasSucceededForTheLifetime(long monotonicAge, long wallAge) throws Exception {
        try (TestStore store = openStore()) {
            ChangeCursor cursor = store.session.getChangeCursor();
            try (var _ = new FileSizeLimit(0)) {
                assertThat(store.read(RECORD.key())).isEqualTo(RECORD.value());
                prefetchRecord(store);
                assertThat(tryReadPrefetched(store)).isTrue();
                monotonicSeconds = monotonicAge;
                wallSeconds = wallAge;

                prefetchRecord(store);
                assertThat(tryReadPrefetched(store)).isFalse();
                assertThat(store.session.tryRead(RecordBuffer.of(RECORD.key(), null), 0))
                        .isFalse();
                assertThatThrownBy(() -> store.read(RECORD.key())).hasMessageContaining("on another machine");
                assertThatThrownBy(store::scanAll).hasMessageContaining("on another machine");
                assertThatThrownBy(() -> store.readChanges(cursor, RangeSet.ALL, 1))
                        .hasMessageContaining("on another machine");
                assertThat(store.metadata.isDiskWritable()).isFalse();
            }

            store.waitUntilWritable(true);
            assertThat(store.read(RECORD.key())).isEqualTo(RECORD.value());
        }
    }

    @Test
    void refusesReadsAfterAnExpiryUntilAWriteSucceeds() throws Exception {
        try (TestStore store = openStore()) {
            store.session.expireLease();
            assertThat(store.read(RECORD.key())).isEqualTo(RECORD.value());
            try (var _ = new FileSizeLimit(0)) {
                prefetchRecord(store);
                store.session.expireLease();

                assertThat(tryReadPrefetched(store)).isFalse();
                assertThatThrownBy(() -> store.read(RECORD.key())).hasMessageContaining("on another machine");
            }

            store.waitUntilWritable(true);
            assertThat(store.read(RECORD.key())).isEqualTo(RECORD.value());
        }
    }

    /** Each data loop notices a step of the time by itself, so an expiry can follow a renewal before the waiting read has woken. */
    @Test
    void expiriesInQuickSuccessionFailNoRead() throws Exception {
        try (DataDirectory files = DataDirectory.open(directory);
                DiskProof proof = DiskProof.createUnsaved();
                var lease = new DiskLease(files, proof, DiskLease.SYSTEM_CLOCK);
                var executor = Executors.newSingleThreadExecutor()) {
            lease.startRenewals();
            for (int attempt = 0; attempt < 50; attempt++) {
                lease.expire();
                Future<?> secondExpiry = executor.submit(() -> {
                    while (!lease.isValid()) {
                        Thread.onSpinWait();
                    }
                    lease.expire();
                });

                assertThatCode(lease::awaitValid).doesNotThrowAnyException();
                secondExpiry.get();
            }
        }
    }

    @Test
    void aJumpOfTheClocksFailsNoRead() throws IOException {
        try (TestStore store = openStore()) {
            monotonicSeconds = 3600;
            wallSeconds = 3600;

            assertThat(store.read(RECORD.key())).isEqualTo(RECORD.value());
        }
    }

    @Test
    void neverUsesAVolumeAgainThatAnotherProcessHasOpened() throws Exception {
        try (TestStore store = openStore()) {
            new TestStore(directory.resolve("other")).close();
            overwriteLease(Files.readAllBytes(directory.resolve("other/LEASE")));
            store.waitUntilWritable(false);

            assertThatThrownBy(() -> store.read(RECORD.key())).hasMessageContaining("another process");
            assertThatThrownBy(() -> store.writeMetadata("key", 1)).hasMessageContaining("another process");
        }
    }

    @Test
    void repairsADamagedLeaseFile() throws IOException {
        try (TestStore store = openStore()) {
            overwriteLease(new byte[4096]);
            monotonicSeconds = 3600;

            assertThat(store.read(RECORD.key())).isEqualTo(RECORD.value());
        }
    }

    private void overwriteLease(byte[] contents) throws IOException {
        Files.write(directory.resolve("LEASE"), contents, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }

    private static void prefetchRecord(TestStore store) {
        store.session.prefetch(new long[] {RECORD.key().getToken()}, 1);
    }

    private static boolean tryReadPrefetched(TestStore store) {
        return store.session.tryReadPrefetched(RecordBuffer.of(RECORD.key(), null), 0);
    }

    private TestStore openStore() throws IOException {
        var store = new TestStore(directory, TestStore.SMALL, _ -> DiskProof.createUnsaved(), new Clock() {
            @Override
            public long getTimeNanos() {
                return monotonicSeconds * 1_000_000_000;
            }

            @Override
            public long getWallTimeMicros() {
                return wallSeconds * 1_000_000;
            }
        });
        store.writeAll(List.of(RECORD));
        return store;
    }
}
