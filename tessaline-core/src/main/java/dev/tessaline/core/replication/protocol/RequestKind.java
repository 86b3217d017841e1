package dev.tessaline.core.replication.protocol;

/** What a coordinator asks of a replica. */
public enum RequestKind {
    /** Reads one record. */
    QUERY(80),
    /** Merges one record durably. */
    STORE(84),
    /** Lists the record headers from a token to the end of its range. It is never part of a batch. */
    SCAN(82);

    private final int messageType;

    RequestKind(int messageType) {
        this.messageType = messageType;
    }

    /** Returns the type of a message that holds one request. */
    public int getMessageType() {
        return messageType;
    }
}
