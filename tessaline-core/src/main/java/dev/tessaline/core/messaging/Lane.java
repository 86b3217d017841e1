package dev.tessaline.core.messaging;

/** The path that a message takes. Traffic on one lane never queues behind traffic on another. */
public enum Lane {
    /** UDP between control loops. Needs no connection, and never carries keys or values. */
    DATAGRAM,
    /** TCP between control loops, for control messages of any size. */
    CONTROL,
    /** TCP between control loops, for streamed records. */
    BULK,
    /** TCP between data loops, for client requests. */
    DATA
}
