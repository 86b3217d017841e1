package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCall;
import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyHistory;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Decides with a {@link KeyHistory} whether one order of the calls on a key gives every reply: the values, numbers, lengths,
 * conditions and counts. It lets a value with an expiry vanish at any time, and lets a report that races another take effect
 * or not. {@link OrderSearch} checks those two against their times.
 */
final class ReplyCheck {
    private enum ReportEffect {
        APPLIED,
        IGNORED,
        UNKNOWN
    }

    private record Event(long timeMicros, boolean isEnd, int callIndex) {}

    private final List<Call> calls;

    private ReplyCheck(List<Call> calls) {
        this.calls = calls;
    }

    /** Returns the call that no order explains and those around it. A search that reaches its limit is a violation too. */
    static Optional<String> findViolation(List<Call> calls) {
        if (calls.stream().allMatch(call -> call.reply() == null)) {
            return Optional.empty();
        }
        var verdict = new ReplyCheck(calls).createHistory().checkLinearizability();
        return verdict.isLinearizable()
                ? Optional.empty()
                : Optional.of("%s is %s: %s"
                        .formatted(calls.getFirst().access().key(), verdict.kind(), verdict.description()));
    }

    private KeyHistory createHistory() {
        KeyHistory history = new KeyHistory();
        KeyCall[] begunCalls = new KeyCall[calls.size()];
        Map<Long, KeyCall> lastCallByPipeline = new HashMap<>();
        for (Event event : createEvents()) {
            int index = event.callIndex();
            Call call = calls.get(index);
            if (!event.isEnd()) {
                String label = "%s at %d on %s".formatted(call.command(), call.startMicros(), call.node());
                begunCalls[index] = history.beginPipelinedCall(
                        createCommand(index), label, lastCallByPipeline.get(call.pipelineId()));
                lastCallByPipeline.put(call.pipelineId(), begunCalls[index]);
            } else {
                history.recordReply(begunCalls[index], createReply(call));
            }
        }
        return history;
    }

    /** Omits the calls that must have no effect, so that any trace of one is a violation. */
    private List<Event> createEvents() {
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            boolean isReset =
                    call.access().type() == Access.Type.UPDATE && call.access().update() == null;
            if (isReset || !mayBeExecuted(call) || findReportEffect(index) == ReportEffect.IGNORED) {
                continue;
            }
            events.add(new Event(call.startMicros(), false, index));
            if (call.isSuccessful()) {
                events.add(new Event(call.endMicros(), true, index));
            }
        }
        events.sort(Comparator.comparingLong(Event::timeMicros).thenComparing(Event::isEnd));
        return events;
    }

    private KeyCommand createCommand(int index) {
        Access access = calls.get(index).access();
        if (access.type() == Access.Type.READ) {
            return access.digest() == Access.PRESENT ? KeyCommand.EXISTS : KeyCommand.GET;
        }
        KeyCommand command = access.update();
        if (command == null) {
            command = access.digest() == Access.ABSENT
                    ? KeyCommand.DEL
                    : KeyCommand.createSet(Objects.requireNonNull(ValueNames.getDigestName(access.digest())));
        }
        command = access.hasExpiry() ? command.withExpiry() : command;
        return findReportEffect(index) == ReportEffect.UNKNOWN ? command.asOptional() : command;
    }

    private static KeyReply createReply(Call call) {
        long digest = call.access().digest();
        if (call.reply() != null) {
            return call.reply();
        }
        if (!call.isRead()) {
            return new KeyReply.Acknowledgement();
        }
        return digest == Access.PRESENT
                ? KeyReply.ofBoolean(true)
                : new KeyReply.Value(ValueNames.getDigestName(digest));
    }

    /** Returns APPLIED for a call that is no report. A report from the past may also yield to any write before it. */
    private ReportEffect findReportEffect(int index) {
        Call report = calls.get(index);
        long eventTimeMillis = report.access().eventTimeMillis();
        if (report.access().type() != Access.Type.REPORT) {
            return ReportEffect.APPLIED;
        }
        if (eventTimeMillis == Access.NO_TIME) {
            return ReportEffect.IGNORED;
        }
        boolean isFromPast = eventTimeMillis <= report.endMicros() / 1000;
        ReportEffect effect = ReportEffect.APPLIED;
        for (int otherIndex = 0; otherIndex < calls.size(); otherIndex++) {
            Call other = calls.get(otherIndex);
            if (otherIndex == index || other.isRead() || !mayBeExecuted(other) || precedesCall(index, otherIndex)) {
                continue;
            }
            if (other.access().eventTimeMillis() > eventTimeMillis && !isFromPast && precedesCall(otherIndex, index)) {
                return ReportEffect.IGNORED;
            }
            if (other.access().eventTimeMillis() >= eventTimeMillis || isFromPast) {
                effect = ReportEffect.UNKNOWN;
            }
        }
        return effect;
    }

    private boolean precedesCall(int earlierIndex, int laterIndex) {
        Call earlier = calls.get(earlierIndex);
        Call later = calls.get(laterIndex);
        return earlier.isSuccessful()
                && (earlier.endMicros() < later.startMicros()
                        || (earlier.pipelineId() == later.pipelineId() && earlierIndex < laterIndex));
    }

    private static boolean mayBeExecuted(Call call) {
        return call.isSuccessful() || (call.isUncertain() && !call.isRead());
    }
}
