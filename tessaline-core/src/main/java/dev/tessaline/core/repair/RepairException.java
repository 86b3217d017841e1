package dev.tessaline.core.repair;

/** An expected failure of one attempt, such as a timeout or a concurrent change of ownership. */
final class RepairException extends Exception {
    private static final long serialVersionUID = 1;

    RepairException(String message) {
        super(message, null, false, false);
    }
}
