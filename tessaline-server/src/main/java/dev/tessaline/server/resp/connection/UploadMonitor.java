package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.RequestParser;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that arrives slowly from blocking other connections. It stops counting as an overtaker, and loses the memory that
 * is reserved for its later arguments. Confined to the connection's loop.
 */
final class UploadMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final long MIN_BYTES_PER_CHECK = 1 << 20;
    private static final long MIN_MONITORED_ESTIMATE_BYTES = 64 << 10;

    /** One slow check can follow from a pause of the node. */
    private static final int MIN_SLOW_CHECKS = 2;

    /** An estimate that rests on more arguments, as of a third pair, is probably right. It outlasts a pause of the client. */
    private static final int MAX_UNRELIABLE_ARGUMENT_COUNT = 6;

    /** These end before a waiting command of another connection is refused. */
    private static final int MAX_SLOW_CHECKS = 12;

    private final EventLoop loop;
    private final RequestParser parser;
    private final BufferBudget.Account account;
    private @Nullable Cancellable timer;
    private long receivedBytes;
    private int checkCount;
    private int slowCheckCount;

    UploadMonitor(EventLoop loop, RequestParser parser, BufferBudget.Account account) {
        this.loop = loop;
        this.parser = parser;
        this.account = account;
    }

    void recordInput(int byteCount) {
        receivedBytes += byteCount;
    }

    /** Call it after each reservation of the parser. */
    void startChecks() {
        if (timer == null && (account.isOvertaker() || parser.getEstimatedBytes() >= MIN_MONITORED_ESTIMATE_BYTES)) {
            checkCount = 0;
            slowCheckCount = 0;
            scheduleCheck();
        }
    }

    /** Call it before the next request is parsed. */
    void cancelChecks() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void scheduleCheck() {
        receivedBytes = 0;
        timer = loop.schedule(CHECK_INTERVAL, this::checkUpload);
    }

    private void checkUpload() {
        if (!parser.hasReservation()) {
            return;
        }
        boolean fast = receivedBytes >= MIN_BYTES_PER_CHECK;
        // A fast upload postpones the refusal of the first waiter, so it must stay an overtaker.
        if (++checkCount >= MIN_SLOW_CHECKS && !fast) {
            account.recordSlowUpload();
        }
        if (fast) {
            slowCheckCount = 0;
            account.recordTransfer();
        } else if (++slowCheckCount
                >= (parser.getAnnouncedCount() <= MAX_UNRELIABLE_ARGUMENT_COUNT ? MIN_SLOW_CHECKS : MAX_SLOW_CHECKS)) {
            parser.releaseEstimate();
        }
        scheduleCheck();
    }
}
