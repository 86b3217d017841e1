package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.WritePermits;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.wire.Empty;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the permits of one task from its command. A status carries a random challenge, and the command's next poll repeats
 * it. So a poll that waited in a socket during a pause grants nothing. Thread-safe, with one request at a time.
 */
final class PermitExchange implements WritePermits {
    static final long NO_CHALLENGE = 0;
    private static final SecureRandom CHALLENGE_SOURCE = new SecureRandom();

    private final Runnable progressListener;
    private long challenge = NO_CHALLENGE;
    private @Nullable Completion request;
    private CompletableFuture<Empty> requestSignal = new CompletableFuture<>();

    PermitExchange(Runnable progressListener) {
        this.progressListener = progressListener;
    }

    @Override
    public void recordProgress() {
        progressListener.run();
    }

    @Override
    public synchronized void requestPermit(Completion completion) {
        challenge = CHALLENGE_SOURCE.nextLong(1, Long.MAX_VALUE);
        request = completion;
        requestSignal.complete(Empty.INSTANCE);
    }

    synchronized long getChallenge() {
        return challenge;
    }

    /** Grants the request of {@code answeredChallenge}, if it is open. The result completes once a request is open. */
    synchronized CompletableFuture<Empty> grantPermit(long answeredChallenge) {
        Completion granted = request;
        if (granted != null && answeredChallenge == challenge) {
            request = null;
            challenge = NO_CHALLENGE;
            requestSignal = new CompletableFuture<>();
            granted.onComplete(null);
        }
        return requestSignal;
    }
}
