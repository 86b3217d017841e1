package dev.tessaline.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The definition of linearizability for one key, as an exhaustive search over operation orders. */
final class BruteForceSearch {
    private static final int NEVER = Integer.MAX_VALUE;

    private record Call(boolean read, int valueId, int start, int end) {}

    private record State(long linearizedMask, int valueId) {}

    private final List<Call> calls;
    private final Set<State> visited = new HashSet<>();

    private BruteForceSearch(List<Call> calls) {
        this.calls = calls;
    }

    static boolean isLinearizable(List<HistoryEvent> events, InitialState initialState) {
        Map<Long, Call> calls = new LinkedHashMap<>();
        for (int index = 0; index < events.size(); index++) {
            HistoryEvent event = events.get(index);
            boolean read = event.type().isRead();
            if (event.outcome() == null) {
                calls.put(event.operationId(), new Call(read, event.valueId(), index, NEVER));
            } else if (event.outcome() == Outcome.OK) {
                int start = calls.get(event.operationId()).start();
                calls.put(event.operationId(), new Call(read, event.valueId(), start, index));
            } else if (event.outcome() == Outcome.REFUSED) {
                calls.remove(event.operationId());
            }
        }
        calls.values().removeIf(call -> call.read() && call.end() == NEVER);
        BruteForceSearch search = new BruteForceSearch(new ArrayList<>(calls.values()));
        return search.canComplete(0, HistoryChecker.ABSENT)
                || (initialState == InitialState.UNKNOWN && search.canComplete(0, HistoryChecker.PREEXISTING));
    }

    private boolean canComplete(long linearizedMask, int valueId) {
        if (!visited.add(new State(linearizedMask, valueId))) {
            return false;
        }
        int earliestEnd = NEVER;
        for (int index = 0; index < calls.size(); index++) {
            if ((linearizedMask & (1L << index)) == 0) {
                earliestEnd = Math.min(earliestEnd, calls.get(index).end());
            }
        }
        if (earliestEnd == NEVER) {
            return true;
        }
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            boolean enabled = (linearizedMask & (1L << index)) == 0
                    && call.start() < earliestEnd
                    && (!call.read() || call.valueId() == valueId);
            if (enabled && canComplete(linearizedMask | (1L << index), call.valueId())) {
                return true;
            }
        }
        return false;
    }
}
