package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.replication.protocol.ReplyMessage;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The unfinished rounds of one coordinator. It routes replies to them and drives their hedges, retries and deadlines
 * from a single timer, which runs only while a round is unfinished. Confined to one data loop.
 *
 * <p>Round ids count up from a random value, so a reply counts only for the process and the loop that asked.
 */
final class RoundTable {
    private static final long MIN_TIMER_DELAY_NANOS = Duration.ofMillis(1).toNanos();

    private final EventLoop loop;
    private final Clock clock;
    private final Router router;
    private final PeerLatencies latencies;
    private final LagDetector lagDetector;
    private final Metrics.Counter retries;
    private final SequenceTable<Round> rounds;
    private boolean timerScheduled;

    RoundTable(
            Environment environment,
            MessageDispatcher dispatcher,
            Router router,
            PeerLatencies latencies,
            StateCache states) {
        this.loop = environment.loop();
        this.clock = environment.clock();
        this.router = router;
        this.latencies = latencies;
        this.lagDetector = new LagDetector(loop, latencies);
        this.rounds = new SequenceTable<>(environment.random().nextLong());
        this.retries = environment
                .metrics()
                .registerCounter(
                        "coordinator_hedges", "Times that a round had no quorum in time and asked further replicas.");
        dispatcher.register(ReplyMessage.TYPE, reader -> ReplyMessage.decode(reader, states), this::handleReply);
    }

    EventLoop getLoop() {
        return loop;
    }

    Router getRouter() {
        return router;
    }

    PeerLatencies getLatencies() {
        return latencies;
    }

    LagDetector getLagDetector() {
        return lagDetector;
    }

    long getTimeNanos() {
        return clock.getTimeNanos();
    }

    /** Adds {@code round} and returns its id. */
    long addRound(Round round) {

        scheduleTimer(latencies.getHedgeDelayNanos());
        return rounds.add(round);
    }

    void removeRound(long roundId) {
        rounds.remove(roundId);
    }

    private void handleReply(Sender sender, ReplyMessage message) {
        Round round = rounds.get(message.roundId());
        if (round != null) {
            round.handleReply(sender.getNodeId(), sender.getStamp().processId(), message);
        } else {
            lagDetector.handleLateReply(sender.getNodeId(), message);
        }
    }

    private void scheduleTimer(long delayNanos) {
        if (!timerScheduled) {
            timerScheduled = true;
            loop.schedule(Duration.ofNanos(Math.max(delayNanos, MIN_TIMER_DELAY_NANOS)), this::runDueRounds);
        }
    }

    private void runDueRounds() {
        long nowNanos = clock.getTimeNanos();
        long nextDelayNanos = latencies.getHedgeDelayNanos();
        List<Round> dueRounds = new ArrayList<>();
        // Rounds are in start order, so none after the first that awaits its first hedge is due.
        for (Round round : rounds) {
            long delayNanos = round.getDueNanos() - nowNanos;
            if (delayNanos <= 0) {
                dueRounds.add(round);
                continue;
            }
            nextDelayNanos = Math.min(nextDelayNanos, delayNanos);
            if (!round.wasRetried()) {
                break;
            }
        }
        retries.add(dueRounds.size());
        for (Round round : dueRounds) {
            round.handleTimer(nowNanos);
            nextDelayNanos = Math.min(nextDelayNanos, round.getDueNanos() - nowNanos);
        }
        timerScheduled = false;
        if (!rounds.isEmpty()) {
            scheduleTimer(nextDelayNanos);
        }
    }
}
