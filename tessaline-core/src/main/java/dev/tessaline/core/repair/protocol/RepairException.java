package dev.tessaline.core.repair.protocol;

/** An expected failure of one attempt, such as a timeout or a concurrent change of ownership. */
public final class RepairException extends Exception {
    private static final long serialVersionUID = 1;

    public RepairException(String message) {
        super(message, null, false, false);
    }
}
