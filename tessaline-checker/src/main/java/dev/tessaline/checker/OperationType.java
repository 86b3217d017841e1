package dev.tessaline.checker;

/** What a client asked of one key. */
public enum OperationType {
    READ,
    /** A read after the workload has ended. An outdated result is classified as a lost write. */
    FINAL_READ,
    WRITE,
    DELETE;

    public boolean isRead() {
        return this == READ || this == FINAL_READ;
    }
}
