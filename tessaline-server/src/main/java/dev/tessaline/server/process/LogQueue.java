package dev.tessaline.server.process;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * A stream whose writers never wait for its destination. One daemon thread forwards complete lines, and those that
 * exceed the queue's capacity are dropped and counted. Thread-safe.
 */
final class LogQueue extends OutputStream {
    /** The time after which a non-blocking destination that was full is tried again. */
    private static final Duration RETRY_DELAY = Duration.ofMillis(10);

    /** An estimate of the heap that a queued line takes beyond its bytes. */
    private static final int LINE_OVERHEAD_BYTES = 24;

    private final WritableByteChannel destination;
    private final int capacityBytes;
    private final LongConsumer dropListener;
    private final Thread forwarder = Thread.ofPlatform().name("log").daemon().unstarted(this::forwardLines);
    private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
    /** The first line stays here until it is written. */
    private final Queue<byte[]> lines = new ArrayDeque<>();

    private int queuedBytes;
    private long droppedLineCount;

    private LogQueue(WritableByteChannel destination, int capacityBytes, LongConsumer dropListener) {
        this.destination = destination;
        this.capacityBytes = capacityBytes;
        this.dropListener = dropListener;
    }

    /**
     * Creates a queue and starts its thread.
     *
     * @param dropListener gets the number of dropped lines once half of the capacity is free again. What it writes to
     *     this stream is never dropped.
     */
    static LogQueue start(WritableByteChannel destination, int capacityBytes, LongConsumer dropListener) {
        LogQueue queue = new LogQueue(destination, capacityBytes, dropListener);
        queue.forwarder.start();
        return queue;
    }

    @Override
    public synchronized void write(int value) {
        // A longer line is truncated, so that it fits into an empty queue.
        if (value == '\n' || partialLine.size() < capacityBytes / 2) {
            partialLine.write(value);
        }
        if (value == '\n') {
            addLine(partialLine.toByteArray());
            partialLine.reset();
        }
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            write(bytes[index]);
        }
    }

    /** Blocks until every queued line is written, or for {@code timeout}. Returns false in the latter case. */
    synchronized boolean awaitEmpty(Duration timeout) throws InterruptedException {
        long endNanos = System.nanoTime() + timeout.toNanos();
        while (!lines.isEmpty() && endNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
        }
        return lines.isEmpty();
    }

    private synchronized void addLine(byte[] line) {
        if (queuedBytes + getSizeBytes(line) > capacityBytes
                && !Thread.currentThread().equals(forwarder)) {
            droppedLineCount++;
            return;
        }
        lines.add(line);
        queuedBytes += getSizeBytes(line);
        notifyAll();
    }

    private void forwardLines() {
        try {
            while (true) {
                byte[] line = awaitLine();
                writeLine(line);
                long droppedCount = releaseCapacity(line);
                if (droppedCount > 0) {
                    dropListener.accept(droppedCount);
                }
                removeLine();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] awaitLine() throws InterruptedException {
        while (lines.isEmpty()) {
            wait();
        }
        return lines.element();
    }

    /** One write per line keeps lines whole in a pipe that several processes share. */
    private void writeLine(byte[] line) throws InterruptedException {
        ByteBuffer buffer = ByteBuffer.wrap(line);
        try {
            while (buffer.hasRemaining()) {
                if (destination.write(buffer) == 0) {
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (IOException _) {
            // The reader has gone, or the disk is full. The node has no other place to report that.
        }
    }

    /** Returns the number of dropped lines that are to be reported now. */
    private synchronized long releaseCapacity(byte[] writtenLine) {
        queuedBytes -= getSizeBytes(writtenLine);
        long reportedCount = queuedBytes <= capacityBytes / 2 ? droppedLineCount : 0;
        droppedLineCount -= reportedCount;
        return reportedCount;
    }

    private synchronized void removeLine() {
        lines.remove();
        notifyAll();
    }

    private static int getSizeBytes(byte[] line) {
        return LINE_OVERHEAD_BYTES + line.length;
    }
}
