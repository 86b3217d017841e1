package dev.tessaline.checker.conditional;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls and replies of one key, which is absent at first. Real-time order is the order of the calls to this class.
 * A call without a recorded outcome is uncertain: it may take effect once, at any later time. Thread-safe.
 *
 * {@snippet :
 * KeyCall call = history.beginCall(KeyCommand.createIncrement(1), "node-1"); // before sending
 * history.recordReply(call, new KeyReply.Numeric(7));                         // after the reply
 * Verdict verdict = history.checkLinearizability();
 * }
 *
 * <p>Any history gets a correct verdict or UNDECIDED. The search is fast if the values of SET and the tokens of APPEND
 * are unique, if numeric values are further apart than the sum of all increments, and if increments have few amounts.
 */
public final class KeyHistory {
    private static final int MAX_DESCRIBED_CALL_COUNT = 200;
    private static final int DESCRIBED_TICK_MARGIN = 12;

    private final List<KeyCall> calls = new ArrayList<>();
    private long tick;

    /** Records a call before it is sent. {@code label} only appears in descriptions. */
    public KeyCall beginCall(KeyCommand command, String label) {
        return beginPipelinedCall(command, label, null);
    }

    /** Like {@link #beginCall}, for a call that takes effect after {@code previous} and its predecessors that succeed. */
    public synchronized KeyCall beginPipelinedCall(KeyCommand command, String label, @Nullable KeyCall previous) {
        KeyCall call = new KeyCall(command, label, ++tick, previous);
        calls.add(call);
        return call;
    }

    public synchronized void recordReply(KeyCall call, KeyReply reply) {
        endCall(call);
        call.reply = reply;
    }

    /** Records that {@code call} must have no effect. */
    public synchronized void recordRefusal(KeyCall call) {
        endCall(call);
        call.refused = true;
    }

    private void endCall(KeyCall call) {
        if (call.replyTick != KeyCall.NEVER) {
            throw new IllegalStateException("call already has an outcome: " + call);
        }
        call.replyTick = ++tick;
    }

    /** Checks the history so far. A history passes only if an order was found and the specification accepts it. */
    public synchronized Verdict checkLinearizability() {
        try {
            verifyOrder(new LinearizationSearch(new HistoryAnalysis(calls)).findOrder());
            return new Verdict(Verdict.Kind.LINEARIZABLE, "");
        } catch (NoOrderException e) {
            return new Verdict(e.kind, e.getMessage() + "\n" + describeCallsAround(e.call));
        }
    }

    private void verifyOrder(List<Step> order) {
        KeySpecification specification = new KeySpecification();
        Set<KeyCall> executed = new HashSet<>();
        long latestCallTick = 0;
        for (Step step : order) {
            KeyCall call = step.call;
            boolean valid;
            if (call == null) {
                valid = specification.tryExpire();
            } else {
                KeyReply reply = specification.executeCommand(call.command);
                KeyCall predecessor = call.findPredecessor();
                latestCallTick = Math.max(latestCallTick, call.callTick);
                valid = executed.add(call)
                        && !call.isExcluded()
                        && latestCallTick < call.replyTick
                        && (predecessor == null || executed.contains(predecessor))
                        && (call.reply == null
                                || call.reply instanceof KeyReply.Acknowledgement
                                || call.reply.equals(reply));
            }
            if (!valid) {
                throw new IllegalStateException("the search returned an invalid order at " + call);
            }
        }
        if (!calls.stream().filter(KeyCall::isRequired).allMatch(executed::contains)) {
            throw new IllegalStateException("the search returned an order that omits a successful call");
        }
    }

    private String describeCallsAround(KeyCall center) {
        long lastTick = (center.reply == null ? center.callTick : center.replyTick) + DESCRIBED_TICK_MARGIN;
        List<KeyCall> overlapping = calls.stream()
                .filter(call -> call.callTick <= lastTick && call.replyTick >= center.callTick - DESCRIBED_TICK_MARGIN)
                .toList();
        return overlapping.stream()
                .skip(Math.max(0, overlapping.size() - MAX_DESCRIBED_CALL_COUNT))
                .map(KeyCall::toString)
                .collect(joining("\n"));
    }
}
