package dev.tessaline.server.client;

import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A socket whose {@link #setSoTimeout timeout} also bounds each step of a write. It closes itself when that passes. */
final class WriteTimeoutSocket extends Socket {
    private static final int STEP_BYTES = 64 << 10;
    private static final ScheduledThreadPoolExecutor TIMERS = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("write-timeout").daemon().factory());

    static {
        TIMERS.setRemoveOnCancelPolicy(true);
    }

    private volatile boolean timedOut;

    /** The stream is buffered, because each step costs a timer here, and a round of messages at the node that reads it. */
    @Override
    public OutputStream getOutputStream() throws IOException {
        var steps = new FilterOutputStream(super.getOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int writtenBytes = 0; writtenBytes < length; writtenBytes += STEP_BYTES) {
                    writeStep(out, bytes, offset + writtenBytes, Math.min(STEP_BYTES, length - writtenBytes));
                }
            }
        };
        return new BufferedOutputStream(steps, STEP_BYTES);
    }

    private void writeStep(OutputStream output, byte[] bytes, int offset, int length) throws IOException {
        Future<?> timer = TIMERS.schedule(
                () -> {
                    timedOut = true;
                    close();
                    return null;
                },
                getSoTimeout(),
                TimeUnit.MILLISECONDS);
        try {
            output.write(bytes, offset, length);
        } catch (IOException failure) {
            throw timedOut ? new SocketTimeoutException("Write timed out") : failure;
        } finally {
            timer.cancel(false);
        }
    }
}
