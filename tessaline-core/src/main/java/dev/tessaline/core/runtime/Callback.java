package dev.tessaline.core.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives the result of an asynchronous operation exactly once. */
public interface Callback<T extends @Nullable Object> {
    void onSuccess(T result);

    void onFailure(Exception cause);

    static <T extends @Nullable Object> Callback<T> of(Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        return new Callback<T>() {
            @Override
            public void onSuccess(T result) {
                onSuccess.accept(result);
            }

            @Override
            public void onFailure(Exception cause) {
                onFailure.accept(cause);
            }
        };
    }
}
