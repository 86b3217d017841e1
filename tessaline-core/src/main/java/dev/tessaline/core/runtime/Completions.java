package dev.tessaline.core.runtime;

import org.jspecify.annotations.Nullable;

/** Chains asynchronous steps. */
public final class Completions {
    private Completions() {}

    /** Returns a completion that runs {@code nextStep} on success, and passes a failure to {@code outcome}. */
    public static Completion continueWith(Completion outcome, Runnable nextStep) {
        return failure -> {
            if (failure == null) {
                nextStep.run();
            } else {
                outcome.onComplete(failure);
            }
        };
    }

    /** Returns a completion that completes {@code outcome}, with the first failure, at its {@code count}th call. */
    public static Completion joinAll(int count, Completion outcome) {
        return new Completion() {
            private int remainingCount = count;
            private @Nullable Exception firstFailure;

            @Override
            public void onComplete(@Nullable Exception failure) {
                if (firstFailure == null) {
                    firstFailure = failure;
                }
                if (--remainingCount == 0) {
                    outcome.onComplete(firstFailure);
                }
            }
        };
    }
}
