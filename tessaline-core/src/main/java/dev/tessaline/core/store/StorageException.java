package dev.tessaline.core.store;

/** A storage operation failed: an I/O error, a full disk, a full queue or corrupt data. */
public final class StorageException extends Exception {
    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message, cause);
    }

    public static StorageException createQueueFullError() {
        return new StorageException("the write queue is full: the disk is slower than the incoming writes");
    }

    public static StorageException createDeadlineError() {
        return new StorageException("the deadline passed while the operation waited for the disk");
    }
}
