package dev.tessaline.core.replication;

/** A client request failed. This is an expected outcome, so the exception has no stack trace and may be shared. */
public final class RequestException extends Exception {
    /**
     * The name of each constant is the error code that clients see. None may be a code that client libraries resend by
     * themselves, such as TRYAGAIN or CLUSTERDOWN: the resent command would take effect after later ones on its key.
     */
    public enum Kind {
        /** No quorum answered in time. The request was not applied. */
        NOQUORUM("no majority of the key's replicas answered in time; this attempt was not applied"),
        /** The request has waited too long for room in the node's byte budget. The request was not applied. */
        OVERLOADED("the node is overloaded; this attempt was not applied"),
        /** The node does not serve yet. The request was not applied. */
        NOTREADY("this node is starting or does not belong to a cluster yet;"
                + " 'tessaline status' shows whether it needs 'tessaline init' or the --seeds of a cluster"),
        /** The write was sent, but no quorum confirmed it in time. It may take effect at any later time, or never. */
        UNCERTAIN("no majority of the key's replicas confirmed the write in time; it may or may not be applied");

        private final String description;

        Kind(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }

        public boolean isTimeout() {
            return this == NOQUORUM || this == UNCERTAIN;
        }
    }

    private final Kind kind;

    public RequestException(Kind kind) {
        super(kind.description, null, false, false);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
