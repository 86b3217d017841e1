package dev.tessaline.server.backup.job;

/** Ends a job at once. The message is meant for the operator. */
public final class JobException extends RuntimeException {
    JobException(String message) {
        super(message);
    }
}
