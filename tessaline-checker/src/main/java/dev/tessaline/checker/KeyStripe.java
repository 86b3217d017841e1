package dev.tessaline.checker;

import static dev.tessaline.checker.HistoryChecker.ABSENT;

import dev.tessaline.checker.Violation.Kind;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys that are equal modulo the stripe count. A settled key takes 8 bytes. {@link HistoryChecker} holds the
 * stripe's monitor during every call.
 */
final class KeyStripe {
    /** The settled value of a key that is no longer checked, because it has a violation or the history has ended. */
    private static final int UNCHECKED = -3;

    /** Older refused writes are still detected when read, but are classified as stale reads. */
    private static final int MAX_REFUSED_WRITE_COUNT = 256;

    private record WriteId(int key, int valueId) {}

    private final int stripeCount;
    private final int[] settledValueIds;
    private final int[] lastValueIds;
    private final ObjIntConsumer<Anomaly> anomalyListener;
    private final Map<Integer, ActiveKey> activeKeys = new HashMap<>();
    private final SequencedSet<WriteId> refusedWrites = new LinkedHashSet<>();
    private long tick;

    KeyStripe(int keyCount, int stripeCount, InitialState initialState, ObjIntConsumer<Anomaly> anomalyListener) {
        this.stripeCount = stripeCount;
        this.settledValueIds = new int[Math.ceilDiv(keyCount, stripeCount)];
        this.lastValueIds = new int[settledValueIds.length];
        this.anomalyListener = anomalyListener;
        Arrays.fill(settledValueIds, initialState == InitialState.ABSENT ? ABSENT : ActiveKey.UNKNOWN);
    }

    Operation begin(OperationType type, int key) {
        int index = key / stripeCount;
        int valueId = type == OperationType.WRITE ? ++lastValueIds[index] : ABSENT;
        Operation operation = new Operation(key, type, valueId, ++tick);
        if (settledValueIds[index] != UNCHECKED) {
            activeKeys
                    .computeIfAbsent(key, _ -> new ActiveKey(settledValueIds[index]))
                    .begin(operation);
        }
        return operation;
    }

    void complete(Operation operation, Outcome outcome, int valueId) {
        int key = operation.getKey();
        ActiveKey activeKey = activeKeys.get(key);
        if (activeKey == null) {
            return;
        }
        if (operation.getType() == OperationType.WRITE && outcome == Outcome.REFUSED) {
            refusedWrites.add(new WriteId(key, valueId));
            if (refusedWrites.size() > MAX_REFUSED_WRITE_COUNT) {
                refusedWrites.removeFirst();
            }
        }
        Anomaly anomaly = activeKey.complete(operation, outcome, valueId, ++tick);
        if (anomaly != null) {
            Anomaly invalidValue = operation.getType().isRead() ? findInvalidValue(key, valueId) : null;
            anomalyListener.accept(invalidValue != null ? invalidValue : anomaly, key);
            deactivate(key, UNCHECKED);
        } else if (activeKey.isSettled()) {
            deactivate(key, activeKey.getSettledValueId());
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
        Arrays.fill(settledValueIds, UNCHECKED);
    }

    private @Nullable Anomaly findInvalidValue(int key, int valueId) {
        if (valueId > lastValueIds[key / stripeCount]) {
            String value = valueId == HistoryChecker.CORRUPT ? "a corrupt value" : "value " + valueId;
            return new Anomaly(Kind.UNKNOWN_VALUE, "a read returned %s, which no client wrote".formatted(value));
        }
        if (refusedWrites.contains(new WriteId(key, valueId))) {
            return new Anomaly(
                    Kind.REFUSED_WRITE_APPLIED, "value %d was read after its write was refused".formatted(valueId));
        }
        return null;
    }

    private void deactivate(int key, int settledValueId) {
        settledValueIds[key / stripeCount] = settledValueId;
        activeKeys.remove(key);
    }
}
