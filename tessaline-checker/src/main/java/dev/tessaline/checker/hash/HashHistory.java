package dev.tessaline.checker.hash;

import static java.util.stream.Collectors.joining;

import dev.tessaline.checker.conditional.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The calls and replies of one key, which is absent at first. Real-time order is the order of the calls to this class.
 * Thread-safe.
 *
 * <p>The search is exponential in the calls that overlap, and an uncertain call overlaps all later ones. So a client
 * sends only while {@link #hasCapacity}, and takes another key once this one {@link #isFull}.
 */
public final class HashHistory {
    private static final int MAX_CALL_COUNT = 100;
    private static final int MAX_UNCERTAIN_CALL_COUNT = 4;
    private static final int MAX_OVERLAPPING_CALL_COUNT = 10;

    private final LongSupplier clockMillis;
    private final List<HashCall> calls = new ArrayList<>();
    private long tick;
    private int unresolvedCallCount;
    private int uncertainCallCount;

    /** {@code clockMillis} returns Unix time. */
    public HashHistory(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    public synchronized boolean hasCapacity() {
        return unresolvedCallCount < MAX_OVERLAPPING_CALL_COUNT;
    }

    public synchronized boolean isFull() {
        return calls.size() >= MAX_CALL_COUNT || uncertainCallCount >= MAX_UNCERTAIN_CALL_COUNT;
    }

    /** Records {@code commands} before they are sent. Those that succeed take effect in order. */
    public synchronized List<HashCall> beginPipeline(List<HashCommand> commands, String label) {
        List<HashCall> pipeline = new ArrayList<>();
        for (HashCommand command : commands) {
            pipeline.add(new HashCall(command, label, ++tick, pipeline.isEmpty() ? null : pipeline.getLast()));
        }
        calls.addAll(pipeline);
        unresolvedCallCount += pipeline.size();
        return pipeline;
    }

    public synchronized void recordReply(HashCall call, HashReply reply) {
        endCall(call);
        call.reply = reply;
    }

    /** Records that {@code call} must have no effect. */
    public synchronized void recordRefusal(HashCall call) {
        endCall(call);
        call.refused = true;
    }

    /** Records that {@code call} may take effect once, at any later time. */
    public synchronized void recordUncertainty(HashCall call) {
        if (call.command.isRead() || call.command instanceof HashCommand.Watch) {
            recordRefusal(call);
        } else {
            uncertainCallCount++;
        }
    }

    /** Checks the history so far. No write had a cluster time that was more than {@code maxLeadMillis} ahead of the clock. */
    public Verdict checkLinearizability(long maxLeadMillis) {
        return checkLinearizability(maxLeadMillis, false);
    }

    /** With {@code includesLevel5}, a call may also follow the rules of release 0.7.0, as it does during an upgrade. */
    public synchronized Verdict checkLinearizability(long maxLeadMillis, boolean includesLevel5) {
        Verdict verdict = new HashSearch(calls, maxLeadMillis, includesLevel5).findOrder();
        return verdict.isLinearizable()
                ? verdict
                : new Verdict(
                        verdict.kind(),
                        calls.stream()
                                .map(HashCall::toString)
                                .collect(joining("\n", verdict.description() + "\n", "")));
    }

    private void endCall(HashCall call) {
        if (call.replyTick != HashCall.NEVER) {
            throw new IllegalStateException("call already has an outcome: " + call);
        }
        call.replyTick = ++tick;
        call.replyTimeMillis = clockMillis.getAsLong();
        unresolvedCallCount--;
    }
}
