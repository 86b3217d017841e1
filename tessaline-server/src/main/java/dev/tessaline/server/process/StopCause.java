package dev.tessaline.server.process;

/** Why a {@link NodeRuntime} must stop. */
sealed interface StopCause {
    /** A signal, a removal or, if {@code hasLeft}, a finished leave. */
    record Request(String message, boolean hasLeft) implements StopCause {}

    /** The settings conflict with the cluster or the data directory. */
    record Rejection(String message) implements StopCause {}

    /** The cluster of a proxy has been created anew. */
    record ClusterReplacement(String message) implements StopCause {}

    /** Storage found damaged data. */
    record Corruption(String message) implements StopCause {}
}
