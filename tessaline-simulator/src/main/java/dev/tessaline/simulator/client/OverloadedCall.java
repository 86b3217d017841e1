package dev.tessaline.simulator.client;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A call that starts with room for one byte. Each reservation waits, and half of them then fail with OVERLOADED. */
final class OverloadedCall<T extends @Nullable Object> extends SimulatedCall<T> {
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(300).toNanos();

    private final Environment environment;
    private final RandomGenerator random;

    OverloadedCall(Environment environment, Duration timeout, RandomGenerator random, Callback<T> callback) {
        super(environment, timeout, 1, callback);
        this.environment = environment;
        this.random = random;
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        long remainingNanos = getDeadlineNanos() - environment.clock().getTimeNanos();
        long waitNanos = random.nextLong(Math.clamp(remainingNanos, 1, MAX_WAIT_NANOS));
        environment.loop().schedule(Duration.ofNanos(waitNanos), () -> {
            if (random.nextBoolean()) {
                super.reserveReadBytes(valueBytes, completion);
            } else {
                completion.onComplete(new RequestException(RequestException.Kind.OVERLOADED));
            }
        });
    }
}
