package dev.tessaline.core.node;

/** An operator's request was refused. The message says why, and what to do. */
public final class AdminException extends Exception {
    public AdminException(String message) {
        super(message);
    }
}
