package dev.tessaline.server.process;

/** Why a {@link NodeRuntime} must stop. */
sealed interface StopCause {
    /** A signal, a finished leave or a removal. */
    record Request(String message) implements StopCause {}

    /** The settings conflict with the cluster or the data directory. */
    record Rejection(String message) implements StopCause {}

    /** Storage found damaged data. */
    record Corruption(String message) implements StopCause {}
}
