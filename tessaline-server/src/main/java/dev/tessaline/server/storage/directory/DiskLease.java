package dev.tessaline.server.storage.directory;

import static dev.tessaline.server.storage.directory.DirectIo.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.DiskFreshness;
import dev.tessaline.core.store.StorageException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that the volume of a data directory was still attached to this process less than {@link DiskFreshness#PROOF_LIFETIME} ago.
 * A process on another machine waits longer than that before it relies on the volume alone, so until then no read from this
 * process's memory can be stale. Thread-safe.
 *
 * <p>Each opening writes a random id and its complement to the first block of the file. A thread then probes the volume every second: it makes a
 * synced write to the second block, and reads the id back. A probe renews this lease and the {@link DiskProof} as of its start.
 */
public final class DiskLease implements Closeable {
    /** Each read consults both clocks, so this uses the cheapest calls. */
    public static final Clock SYSTEM_CLOCK = new Clock() {
        @Override
        public long getTimeNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallTimeMicros() {
            return System.currentTimeMillis() * 1000;
        }
    };

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskLease.class);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final long LIFETIME_NANOS = DiskFreshness.PROOF_LIFETIME.toNanos();

    /** A pause or a jump of the clock also ends the lease, so for this long after a lapse, reads wait for the next probe. */
    private static final long RENEWAL_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    private final Path path;
    private final FileChannel channel;
    private final DiskProof proof;
    private final Clock clock;
    private final long openingId = new SecureRandom().nextLong();
    private final ByteBuffer block =
            Arena.ofAuto().allocate(BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
    private final Thread prober =
            Thread.ofPlatform().name("disk-lease").daemon().unstarted(this::probeUntilClosed);
    private final AtomicLong expiryCount = new AtomicLong();
    private volatile Time renewalTime;
    private volatile boolean closed;
    private volatile boolean revoked;

    /** When a read first found the present lease lapsed. Guarded by this. */
    private @Nullable Long lapseNanos;

    /** A read logs the lapse, since the probe of a hung disk never returns. Guarded by this. */
    private boolean lapseLogged;

    /** The wall clock covers a suspension, and the pause of a virtual machine, which the monotonic clock may omit. */
    private record Time(long monotonicNanos, long wallMicros, long expiryCount) {}

    /** The caller has locked {@code directory}. */
    public DiskLease(DataDirectory directory, DiskProof proof, Clock clock) throws IOException {
        this.proof = proof;
        this.clock = clock;
        path = directory.getRoot().resolve("LEASE");
        try (var resources = new ResourceScope()) {
            FileChannel.open(path, CREATE, WRITE).close();
            FileChannel directChannel = DirectIo.tryOpenChannel(path, READ, WRITE, DSYNC);
            channel = resources.add(directChannel != null ? directChannel : FileChannel.open(path, READ, WRITE, DSYNC));
            renewalTime = readTime();
            writeBlock(0);
            writeBlock(BLOCK_BYTES);
            resources.release();
        }
    }

    /** Starts the probes. The proof must have begun its epoch. */
    public void startRenewals() {
        prober.start();
    }

    /** A read must call this after its request has arrived: a timer would fire too late after a pause. */
    public boolean isValid() {
        Time renewal = renewalTime;
        return clock.getTimeNanos() - renewal.monotonicNanos() <= LIFETIME_NANOS
                && clock.getWallTimeMicros() - renewal.wallMicros() <= LIFETIME_NANOS / 1000
                && !hasEndedEarly(renewal);
    }

    /** Returns whether the lease has been expired or revoked, whatever its age. */
    public boolean hasEndedEarly() {
        return hasEndedEarly(renewalTime);
    }

    private boolean hasEndedEarly(Time renewal) {
        return renewal.expiryCount() != expiryCount.get() || revoked;
    }

    /** Ends the lease until a probe has succeeded that starts after this call. It does not block. */
    public void expire() {
        expiryCount.incrementAndGet();
        LockSupport.unpark(prober);
    }

    /** Returns whether another process has opened the volume since this one, which must then never write to it again. */
    public boolean isRevoked() {
        return revoked;
    }

    /** Returns once {@link #isValid} holds. It may block for two seconds. */
    public void awaitValid() throws StorageException {
        if (!isValid() && !awaitRenewal()) {
            throw createLapseError();
        }
    }

    public StorageException createLapseError() {
        return new StorageException(
                revoked
                        ? "another process has opened the volume of " + path
                        : "no write to %s has succeeded for %d s or since a step of the time, so its volume may be in use on another machine"
                                .formatted(path, DiskFreshness.PROOF_LIFETIME.toSeconds()));
    }

    @Override
    public void close() throws IOException {
        closed = true;
        LockSupport.unpark(prober);
        try (channel) {
            prober.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while waiting for the probe of " + path, e);
        }
    }

    /** An expiry can follow a renewal at once, so this waits for further probes too. */
    private synchronized boolean awaitRenewal() {
        long startNanos = System.nanoTime();
        try {
            while (!isValid()) {
                if (lapseNanos == null) {
                    lapseNanos = System.nanoTime();
                    lapseLogged = false;
                    LockSupport.unpark(prober);
                }
                long waitedNanos = Math.max(System.nanoTime() - lapseNanos, System.nanoTime() - startNanos);
                if (waitedNanos >= RENEWAL_WAIT_NANOS) {
                    logLapse();
                    return false;
                }
                TimeUnit.NANOSECONDS.timedWait(this, RENEWAL_WAIT_NANOS - waitedNanos);
            }
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void logLapse() {
        if (!lapseLogged) {
            lapseLogged = true;
            LOGGER.error("Storage refuses reads: {}", createLapseError().getMessage());
        }
    }

    private void probeUntilClosed() {
        while (!closed && !revoked) {
            try {
                proof.renewAfter(this::probeVolume);
            } catch (IOException e) {
                LOGGER.debug("Cannot renew the lease in {}", path, e);
            }
            LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
        }
    }

    private void probeVolume() throws IOException {
        Time startTime = readTime();
        try {
            writeBlock(BLOCK_BYTES);
        } catch (IOException e) {
            // A full file system that copies on write refuses even this. The read then shows that it is attached.
            if (!DiskSpace.isOutOfSpace(e)) {
                throw e;
            }
        }
        OptionalLong storedId = readOpeningId();
        if (storedId.isEmpty()) {
            writeBlock(0);
        } else if (storedId.getAsLong() != openingId) {
            revoked = true;
            LOGGER.error(
                    "Storage refuses all requests: {}; restart this node if that process has ended",
                    createLapseError().getMessage());
            throw new IOException("the lease is revoked");
        }
        renewLease(startTime);
    }

    /** A probe that began before a pause leaves the lease lapsed, and the waiting reads need another. */
    private synchronized void renewLease(Time startTime) {
        renewalTime = startTime;
        if (isValid()) {
            lapseNanos = null;
            notifyAll();
        } else {
            LockSupport.unpark(prober);
        }
    }

    /** Returns nothing if the block is damaged or unreadable. */
    private OptionalLong readOpeningId() {
        try {
            return channel.read(block.clear(), 0) == BLOCK_BYTES && block.getLong(0) == ~block.getLong(Long.BYTES)
                    ? OptionalLong.of(block.getLong(0))
                    : OptionalLong.empty();
        } catch (IOException e) {
            return OptionalLong.empty();
        }
    }

    private void writeBlock(long offset) throws IOException {
        block.clear().putLong(0, openingId).putLong(Long.BYTES, ~openingId);
        while (block.hasRemaining()) {
            channel.write(block, offset + block.position());
        }
    }

    private Time readTime() {
        return new Time(clock.getTimeNanos(), clock.getWallTimeMicros(), expiryCount.get());
    }
}
