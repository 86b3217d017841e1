package dev.tessaline.server.storage.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DiskFreshness;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Evidence, kept outside a data directory, of how far its last process got. It is a mapped file in a {@link ProofDirectory},
 * so an update is one store to memory, and it survives the end of the process but not that of the machine. The process
 * locks the file. Thread-safe.
 *
 * <pre>each {@link Field} (long, native byte order) | path of the data directory (UTF-8)</pre>
 *
 * <p>Each opening of a directory starts an epoch with a random id. The file states: the directory whose last epoch is
 * EPOCH_ID or PREVIOUS_EPOCH_ID has FRESHNESS, provided that it has reached both positions. The fields are written in an
 * order that keeps this true if the process is killed between any two.
 *
 * <p>The {@link DiskLease} renews the file every second, while the volume is attached. PROVED lapses {@link DiskFreshness#PROOF_LIFETIME} after the last renewal.
 */
public final class DiskProof implements Closeable {
    private enum Field {
        FORMAT_VERSION(0),
        BOOT_ID(8),
        FRESHNESS(16),
        EPOCH_ID(24),
        /** Differs from EPOCH_ID only while an opening makes its epoch durable. */
        PREVIOUS_EPOCH_ID(32),
        RECORD_POSITION(40),
        METADATA_POSITION(48),
        RENEWAL_BOOT_MILLIS(56),
        RENEWAL_WALL_MILLIS(64);

        final long offset;

        Field(long offset) {
            this.offset = offset;
        }
    }

    private static final long FORMAT_VERSION = 2;
    private static final Duration MIN_ORPHAN_AGE = Duration.ofDays(1);
    private static final int HEADER_BYTES = Field.values().length * Long.BYTES;
    private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();
    private static final List<DiskFreshness> FRESHNESS_BY_CODE =
            List.of(DiskFreshness.UNPROVED, DiskFreshness.PROVED, DiskFreshness.OUTDATED, DiskFreshness.DISPUTED);

    private final MemorySegment header;
    private final Closeable file;
    private final ProofTime.Source clock;

    /** The age of the proof is taken at this time, so that a long recovery of the locked directory does not count. */
    private final ProofTime openingTime;

    private boolean closed;

    private DiskProof(MemorySegment header, Closeable file, ProofTime.Source clock, ProofTime openingTime) {
        this.header = header;
        this.file = file;
        this.clock = clock;
        this.openingTime = openingTime;
    }

    /** Returns a proof without a file, with which every opening is UNPROVED. */
    public static DiskProof createUnsaved() {
        var time = new ProofTime(0, 0);
        return new DiskProof(Arena.ofAuto().allocate(HEADER_BYTES, Long.BYTES), () -> {}, () -> time, time);
    }

    static DiskProof open(Path file, Path dataDirectory, long bootId, ProofTime.Source clock) throws IOException {
        try (var resources = new ResourceScope()) {
            FileChannel channel = resources.add(FileChannel.open(file, CREATE, READ, WRITE, LinkOption.NOFOLLOW_LINKS));
            if (!tryLock(channel)) {
                throw new IOException("%s is locked by another process of this node".formatted(file));
            }
            // This also allocates the page, so that a full file system fails here and not in a store to the mapping.
            channel.write(StandardCharsets.UTF_8.encode(dataDirectory.toString()), HEADER_BYTES);
            var proof = new DiskProof(
                    channel.map(FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES, Arena.ofAuto()),
                    channel,
                    clock,
                    clock.readTime());
            if (proof.readField(Field.FORMAT_VERSION) != FORMAT_VERSION || proof.readField(Field.BOOT_ID) != bootId) {
                proof.writeFreshness(DiskFreshness.UNPROVED);
                proof.writeField(Field.FORMAT_VERSION, FORMAT_VERSION);
                proof.writeField(Field.BOOT_ID, bootId);
            }
            resources.release();
            return proof;
        }
    }

    /**
     * Deletes {@code file} if its data directory no longer exists and no process has used it for {@link #MIN_ORPHAN_AGE}. The
     * directory of another container seems not to exist either.
     */
    static void deleteIfOrphaned(Path file, ProofTime now) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE, LinkOption.NOFOLLOW_LINKS)) {
            ByteBuffer renewal = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
            channel.read(renewal, Field.RENEWAL_BOOT_MILLIS.offset);
            byte[] path =
                    Channels.newInputStream(channel.position(HEADER_BYTES)).readAllBytes();
            if (now.bootMillis() - renewal.getLong(0) > MIN_ORPHAN_AGE.toMillis()
                    && Files.notExists(Path.of(new String(path, StandardCharsets.UTF_8)))
                    && tryLock(channel)) {
                Files.delete(file);
            }
        }
    }

    /**
     * Judges a directory that was just opened, and carries the verdict over to its next epoch.
     *
     * @param end the id of the directory's last epoch, and the position of its records
     */
    public void beginEpoch(ChangeCursor end, long metadataPosition, long nextEpochId) {
        if (end.epochId() != readField(Field.EPOCH_ID) && end.epochId() != readField(Field.PREVIOUS_EPOCH_ID)) {
            writeFreshness(DiskFreshness.UNPROVED);
        } else if (end.position() < readField(Field.RECORD_POSITION)
                || metadataPosition < readField(Field.METADATA_POSITION)) {
            writeFreshness(DiskFreshness.OUTDATED);
        } else {
            writeFreshness(readRenewalTime().applyAge(getFreshness(), openingTime));
        }
        writeRenewalTime(openingTime);
        setRecordPosition(end.position());
        setMetadataPosition(metadataPosition);
        writeField(Field.PREVIOUS_EPOCH_ID, end.epochId());
        writeField(Field.EPOCH_ID, nextEpochId);
    }

    /** Withdraws the verdict from copies of the previous epoch. The next one must be durable, and have no writes yet. */
    public void endPreviousEpoch() {
        writeField(Field.PREVIOUS_EPOCH_ID, readField(Field.EPOCH_ID));
    }

    /** Returns the verdict of {@link #beginEpoch}, or PROVED after {@link #markProved}. */
    public DiskFreshness getFreshness() {
        return FRESHNESS_BY_CODE.get((int) readField(Field.FRESHNESS));
    }

    /** Records that the directory itself now says which of its contents are not to be trusted. */
    public synchronized void markProved() {
        if (!closed) {
            writeFreshness(DiskFreshness.PROVED);
        }
    }

    /** Must follow each sync of the log, before any reader or writer learns of it. */
    public void setRecordPosition(long position) {
        writeField(Field.RECORD_POSITION, position);
    }

    /** Must follow each sync of the metadata, before its writer learns of it. */
    public void setMetadataPosition(long position) {
        writeField(Field.METADATA_POSITION, position);
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        file.close();
    }

    /** Renews the proof as of the start of {@code probe}, if that succeeds. The proof must not be closed meanwhile. */
    void renewAfter(DiskSpace.Action probe) throws IOException {
        ProofTime startTime;
        try {
            startTime = clock.readTime();
        } catch (IOException e) {
            // The lease does not depend on this clock, whose file cannot be opened without a free descriptor.
            probe.run();
            return;
        }
        probe.run();
        writeRenewalTime(startTime);
    }

    private ProofTime readRenewalTime() {
        return new ProofTime(readField(Field.RENEWAL_BOOT_MILLIS), readField(Field.RENEWAL_WALL_MILLIS));
    }

    private void writeRenewalTime(ProofTime time) {
        writeField(Field.RENEWAL_BOOT_MILLIS, time.bootMillis());
        writeField(Field.RENEWAL_WALL_MILLIS, time.wallMillis());
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    private void writeFreshness(DiskFreshness freshness) {
        writeField(Field.FRESHNESS, FRESHNESS_BY_CODE.indexOf(freshness));
    }

    private long readField(Field field) {
        return (long) LONG_HANDLE.getVolatile(header, field.offset);
    }

    private void writeField(Field field, long value) {
        LONG_HANDLE.setVolatile(header, field.offset, value);
    }
}
