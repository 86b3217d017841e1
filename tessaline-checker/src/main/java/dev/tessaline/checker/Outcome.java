package dev.tessaline.checker;

/** How an operation ended, as seen by its client. */
public enum Outcome {
    /** A write or delete was acknowledged, or a read returned a result. */
    OK,
    /** The operation must have no effect: NOQUORUM, OVERLOADED, or a request that was never sent. */
    REFUSED,
    /** The operation may take effect at any later time, or never: UNCERTAIN, a timeout or a lost connection. */
    UNCERTAIN
}
