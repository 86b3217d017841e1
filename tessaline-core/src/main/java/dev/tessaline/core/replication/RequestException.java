package dev.tessaline.core.replication;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Objects;

/** A client request failed. This is an expected outcome, so the exception has no stack trace and may be shared. */
public final class RequestException extends Exception implements Encodable {
    /**
     * The name of each constant is the error code that clients see. None may be a code that client libraries resend by
     * themselves, such as TRYAGAIN or CLUSTERDOWN: the resent command would take effect after later ones on its key.
     */
    public enum Kind {
        /** No quorum answered in time. The request was not applied. */
        NOQUORUM("no majority of the key's replicas answered in time; this attempt was not applied"),
        /** The request has waited too long for room in the node's byte budget. The request was not applied. */
        OVERLOADED("the node is overloaded; this attempt was not applied"),
        /** The node does not serve yet or has no exact cluster time, or the range is not restored yet. The request was not applied. */
        NOTREADY("this node is starting or does not belong to a cluster yet;"
                + " 'tessaline status' shows whether it needs 'tessaline init' or the --seeds of a cluster"),

        /** An argument is out of range. The request was not applied. */
        ERR("an argument is out of range"),
        /** The write was sent, but no quorum confirmed it in time. It may take effect at any later time, or never. */
        UNCERTAIN("no majority of the key's replicas confirmed the write in time; it may or may not be applied"),
        /** The key holds a value of a type that the command does not work on. The request was not applied. */
        WRONGTYPE("Operation against a key holding the wrong kind of value");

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
        this(kind, kind.description);
    }

    RequestException(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    /** Returns the failure of a request whose result depends on the time, of which the node knows only bounds. */
    public static RequestException createClusterTimeError() {
        return new RequestException(
                Kind.NOTREADY,
                "this command needs cluster time, but no two reachable racks agree on the time;"
                        + " 'tessaline status' names the clocks that differ");
    }

    /** Returns the failure of a proposal below feature level 5. */
    public static RequestException createUpgradeError() {
        return new RequestException(
                Kind.ERR, "this command needs release 0.7.0 or later on every node; finish the upgrade first");
    }

    static RequestException createNotRestoredError() {
        return new RequestException(
                Kind.NOTREADY,
                "the restore of a backup has not loaded this range yet; this attempt was not applied."
                        + " If 'tessaline backup restore' is not running, repeat it");
    }

    public static RequestException decode(WireReader reader) {
        return new RequestException(reader.readEnum(Kind.values()), reader.readString());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(kind);
        writer.writeString(Objects.requireNonNull(getMessage()));
    }

    public Kind getKind() {
        return kind;
    }
}
