package dev.tessaline.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks a recorded sequence of {@link HistoryEvent}s. Confined to one thread. */
public final class HistoryReplay implements Consumer<HistoryEvent> {
    private record OperationId(int key, long operationId) {}

    private final Map<OperationId, Operation> pendingOperations = new HashMap<>();
    private final HistoryChecker checker;
    private long timeNanos;

    public HistoryReplay(int keyCount, InitialState initialState) {
        checker = new HistoryChecker(keyCount, initialState, () -> timeNanos, null);
    }

    @Override
    public void accept(HistoryEvent event) {
        timeNanos = event.timeNanos();
        OperationId id = new OperationId(event.key(), event.operationId());
        Outcome outcome = event.outcome();
        if (outcome == null) {
            Operation operation = checker.begin(event.type(), event.key(), event.detail());
            if (operation.getValueId() != event.valueId()) {
                throw new IllegalArgumentException(
                        "expected valueId %d in '%s'".formatted(operation.getValueId(), event.formatLine()));
            }
            pendingOperations.put(id, operation);
            return;
        }
        Operation operation = pendingOperations.remove(id);
        if (operation == null) {
            throw new IllegalArgumentException("reply '%s' has no call".formatted(event.formatLine()));
        }
        if (event.type().isRead() && outcome == Outcome.OK) {
            checker.completeRead(operation, event.valueId());
        } else {
            checker.complete(operation, outcome);
        }
    }

    /** Ends the history and returns its first violations. */
    public List<Violation> finish() {
        return checker.finish();
    }
}
