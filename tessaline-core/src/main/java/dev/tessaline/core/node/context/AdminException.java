package dev.tessaline.core.node.context;

/** An operator's request was refused. The message says why, and what to do. */
public final class AdminException extends Exception {
    public AdminException(String message) {
        super(message);
    }
}
