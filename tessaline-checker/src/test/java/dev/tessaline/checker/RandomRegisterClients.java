package dev.tessaline.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Concurrent clients of one simulated register that misbehaves with a given probability per operation. */
final class RandomRegisterClients {
    private static final class Call {
        final Operation operation;
        boolean applied;
        int result;

        Call(Operation operation) {
            this.operation = operation;
        }
    }

    private final SplittableRandom random;
    private final HistoryChecker checker;
    private final double defectProbability;
    private double deleteProbability;
    private final List<Call> pending = new ArrayList<>();
    private final List<Call> delayedWrites = new ArrayList<>();
    private int valueId;
    private int lastValueId;

    RandomRegisterClients(
            SplittableRandom random, HistoryChecker checker, int initialValueId, double defectProbability) {
        this.random = random;
        this.checker = checker;
        this.valueId = initialValueId;
        this.defectProbability = defectProbability;
        this.deleteProbability = random.nextDouble(0.6);
    }

    RandomRegisterClients disableDeletes() {
        deleteProbability = 0;
        return this;
    }

    /** Runs until {@code operationCount} calls have begun and at most {@code finalPendingCount} remain pending. */
    void run(int operationCount, int concurrency, int finalPendingCount) {
        int remainingCount = operationCount;
        while (remainingCount > 0 || pending.size() > finalPendingCount) {
            if (remainingCount > 0 && pending.size() < concurrency && random.nextInt(5) < 2) {
                remainingCount--;
                beginCall();
            } else if (!delayedWrites.isEmpty() && random.nextInt(12) == 0) {
                applyCall(delayedWrites.remove(random.nextInt(delayedWrites.size())));
            } else if (!pending.isEmpty()) {
                advanceCall(random.nextInt(pending.size()));
            }
        }
    }

    private void beginCall() {
        OperationType mutation = random.nextDouble() < deleteProbability ? OperationType.DELETE : OperationType.WRITE;
        Operation operation = checker.begin(random.nextBoolean() ? OperationType.READ : mutation, 0, "register");
        lastValueId = Math.max(lastValueId, operation.getValueId());
        pending.add(new Call(operation));
    }

    private void advanceCall(int index) {
        Call call = pending.get(index);
        if (random.nextInt(12) == 0) {
            failCall(pending.remove(index));
        } else if (!call.applied) {
            applyCall(call);
        } else if (call.operation.getType().isRead()) {
            checker.completeRead(pending.remove(index).operation, call.result);
        } else {
            checker.complete(pending.remove(index).operation, Outcome.OK);
        }
    }

    private void failCall(Call call) {
        boolean refused = call.applied ? random.nextDouble() < defectProbability : random.nextBoolean();
        checker.complete(call.operation, refused ? Outcome.REFUSED : Outcome.UNCERTAIN);
        if (!refused && !call.applied) {
            delayedWrites.add(call);
        }
    }

    private void applyCall(Call call) {
        call.applied = true;
        boolean defective = random.nextDouble() < defectProbability;
        if (call.operation.getType().isRead()) {
            call.result = defective ? chooseRecentValueId() : valueId;
        } else if (!defective) {
            valueId = call.operation.getValueId();
        }
    }

    private int chooseRecentValueId() {
        int recentValueId = lastValueId - random.nextInt(3);
        return recentValueId < 0 || random.nextInt(3) == 0 ? HistoryChecker.ABSENT : recentValueId;
    }
}
