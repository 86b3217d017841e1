package dev.tessaline.checker;

import static dev.tessaline.checker.HistoryChecker.ABSENT;

import dev.tessaline.checker.Violation.Kind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The keys that share one lock. {@link HistoryChecker} holds the stripe's monitor during every call. */
final class KeyStripe {
    private final KeyStates states;
    private final ObjIntConsumer<Anomaly> anomalyListener;
    private final Map<Integer, ActiveKey> activeKeys = new HashMap<>();
    private final Map<Integer, BitSet> refusedValueIds = new HashMap<>();
    private long tick;
    private boolean finished;

    KeyStripe(KeyStates states, ObjIntConsumer<Anomaly> anomalyListener) {
        this.states = states;
        this.anomalyListener = anomalyListener;
    }

    Operation begin(OperationType type, int key) {
        long state = states.getState(key);
        int lastValueId = KeyStates.getLastValueId(state) + (type == OperationType.WRITE ? 1 : 0);
        Operation operation = new Operation(key, type, type == OperationType.WRITE ? lastValueId : ABSENT, ++tick);
        int valueId = KeyStates.UNCHECKED;
        if (KeyStates.getValueId(state) != KeyStates.UNCHECKED && !finished) {
            ActiveKey activeKey = activeKeys.computeIfAbsent(key, _ -> new ActiveKey(KeyStates.getValueId(state)));
            activeKey.begin(operation);
            valueId = activeKey.getCertainValueId();
        }
        states.setState(key, lastValueId, valueId);
        return operation;
    }

    void complete(Operation operation, Outcome outcome, int valueId) {
        int key = operation.getKey();
        ActiveKey activeKey = activeKeys.get(key);
        if (activeKey == null) {
            return;
        }
        if (operation.getType() == OperationType.WRITE && outcome == Outcome.REFUSED) {
            refusedValueIds.computeIfAbsent(key, _ -> new BitSet()).set(valueId);
        }
        Anomaly anomaly = activeKey.complete(operation, outcome, valueId, ++tick);
        if (anomaly != null) {
            reportAnomaly(operation, valueId, anomaly);
        } else if (activeKey.isSettled()) {
            activeKeys.remove(key);
            setValueId(key, activeKey.getSettledValueId());
        } else {
            setValueId(key, activeKey.getCertainValueId());
        }
    }

    /**
     * Checks an optimistic read that did not return the value that its key held at its start. Without deletes, it must have
     * returned a write that began during the read, and then says exactly what an acknowledgement of that write would.
     */
    void completeOptimisticRead(Operation read, int valueId) {
        int key = read.getKey();
        if (finished || KeyStates.getValueId(states.getState(key)) == KeyStates.UNCHECKED) {
            return;
        }
        if (valueId <= KeyStates.getLastValueId(read.startState) || findInvalidValue(key, valueId) != null) {
            reportAnomaly(read, valueId, ActiveKey.describeOutdatedRead(read, valueId));
            return;
        }
        ActiveKey activeKey = activeKeys.get(key);
        if (activeKey != null) {
            activeKey.recordEffect(valueId, ++tick);
        }
    }

    void finish() {
        activeKeys.forEach((key, activeKey) -> {
            Anomaly anomaly = activeKey.finish();
            if (anomaly != null) {
                anomalyListener.accept(anomaly, key);
            }
        });
        activeKeys.clear();
        finished = true;
    }

    private void reportAnomaly(Operation operation, int valueId, Anomaly anomaly) {
        int key = operation.getKey();
        Anomaly invalidValue = operation.getType().isRead() ? findInvalidValue(key, valueId) : null;
        anomalyListener.accept(invalidValue != null ? invalidValue : anomaly, key);
        activeKeys.remove(key);
        setValueId(key, KeyStates.UNCHECKED);
    }

    private @Nullable Anomaly findInvalidValue(int key, int valueId) {
        if (valueId > KeyStates.getLastValueId(states.getState(key))) {
            String value = valueId == HistoryChecker.CORRUPT ? "a corrupt value" : "value " + valueId;
            return new Anomaly(Kind.UNKNOWN_VALUE, "a read returned %s, which no client wrote".formatted(value));
        }
        BitSet refused = refusedValueIds.get(key);
        if (refused != null && valueId != ABSENT && refused.get(valueId)) {
            return new Anomaly(
                    Kind.REFUSED_WRITE_APPLIED, "value %d was read after its write was refused".formatted(valueId));
        }
        return null;
    }

    private void setValueId(int key, int valueId) {
        states.setState(key, KeyStates.getLastValueId(states.getState(key)), valueId);
    }
}
