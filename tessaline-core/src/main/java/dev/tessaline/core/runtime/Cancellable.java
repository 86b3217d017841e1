package dev.tessaline.core.runtime;

/** A timer or an operation that its event loop can cancel. After {@link #cancel} its callback does not run. */
@FunctionalInterface
public interface Cancellable {
    Cancellable NONE = () -> {};

    void cancel();
}
