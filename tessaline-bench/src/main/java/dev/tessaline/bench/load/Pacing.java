package dev.tessaline.bench.load;

import dev.tessaline.core.runtime.Arguments;

/** When requests are sent. */
public sealed interface Pacing {
    default String getDescription() {
        return switch (this) {
            case OpenLoop(double rate) -> "open loop at %.0f/s".formatted(rate);
            case ClosedLoop(int count) -> "closed loop of " + count;
        };
    }

    /** Poisson arrivals that do not wait for replies. */
    record OpenLoop(double requestsPerSecond) implements Pacing {
        public OpenLoop {
            Arguments.checkRange("requestsPerSecond", requestsPerSecond, 1.0, 1e8);
        }
    }

    /** A fixed number of requests in flight. */
    record ClosedLoop(int concurrency) implements Pacing {
        public ClosedLoop {
            Arguments.checkRange("concurrency", concurrency, 1, 1_000_000);
        }
    }
}
