package dev.tessaline.bench.load;

import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import io.netty.channel.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A linearizable store in memory that tests can make slow or wrong. */
final class MemoryDriver implements Driver {
    private final Map<String, byte[]> values = new ConcurrentHashMap<>();
    volatile boolean dropsWrites;
    volatile boolean refusesAppliedWrites;
    volatile long stallEndNanos = System.nanoTime();

    @Override
    public Session openSession(EventLoop loop) {
        return new Session() {
            @Override
            public void send(Request request) {
                request.begin("memory");
                var _ = loop.schedule(
                        () -> executeRequest(request), stallEndNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            }

            @Override
            public void flush() {}
        };
    }

    private void executeRequest(Request request) {
        List<String> keys = IntStream.range(0, request.getKeyCount())
                .mapToObj(index -> new String(request.encodeKey(index), StandardCharsets.US_ASCII))
                .toList();
        if (request.getType().isRead()) {
            request.completeRead(keys.stream().map(values::get).toList());
            return;
        }
        if (!dropsWrites) {
            values.compute(
                    keys.getFirst(), (_, _) -> request.getType() == OperationType.WRITE ? request.encodeValue() : null);
        }
        if (refusesAppliedWrites) {
            request.fail(Outcome.REFUSED, "NOQUORUM not applied");
        } else {
            request.completeWrite();
        }
    }
}
