package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The outcome of a {@link ReplicaRequest}. Its encoding is a tag byte, followed by a code if several share that tag. */
public enum ReplyStatus {
    /** Answers a query with the key's record, if it has one. */
    FOUND(0, true),
    /** Short for {@link #FOUND} with the value and the promise that the query named as known. */
    MATCHED(4, true),
    /** The value is larger than the query allowed. */
    TOO_LARGE(5, false),
    SCANNED(2, true),
    /** The node's role does not allow the request. */
    NOT_OWNER(3, false),
    /** Like {@link #STORED}, for a new report that is older than the replica's record. */
    SUPERSEDED(6, true),
    /** The version, or a later one, is on disk. */
    STORED(ReplyStatus.SHARED_TAG, true),
    /** The store was refused because it might revive a key whose tombstone was purged. */
    BELOW_PURGED_ROUND(ReplyStatus.SHARED_TAG, false),
    /** The storage engine reported an error. A store may or may not take effect. */
    STORAGE_FAILED(ReplyStatus.SHARED_TAG, false),
    /** The store was refused because it is late, or its coordinator's time is wrong. */
    DEADLINE_PASSED(ReplyStatus.SHARED_TAG, false),
    /** The query or scan was refused because a restore has yet to load its range. */
    NOT_RESTORED(ReplyStatus.SHARED_TAG, false),
    /** The range state or the purge bounds changed while the request ran, so it must be repeated. */
    STATE_CHANGED(ReplyStatus.SHARED_TAG, false),
    /** The request needs the disk, and its reply follows after its batch is acknowledged. */
    DEFERRED(ReplyStatus.SHARED_TAG, false),

    /** The store is on disk, but the key's promise is higher, so the reply is no vote. Since feature level 5. */
    OUTBID(ReplyStatus.SHARED_TAG, false);

    private static final int SHARED_TAG = 1;
    private static final ReplyStatus[] BY_TAG = {FOUND, STORED, SCANNED, NOT_OWNER, MATCHED, TOO_LARGE, SUPERSEDED};
    private static final ReplyStatus[] BY_CODE = {
        STORED, BELOW_PURGED_ROUND, STORAGE_FAILED, DEADLINE_PASSED, NOT_RESTORED, STATE_CHANGED, DEFERRED, OUTBID
    };

    private final int tag;
    private final boolean success;

    ReplyStatus(int tag, boolean success) {
        this.tag = tag;
        this.success = success;
    }

    /** Returns whether the replica executed the request. Only such replies count in a quorum. */
    public boolean isSuccess() {
        return success;
    }

    /** Returns whether a reply with this status has purge bounds. */
    public boolean isQueryResult() {
        return this == FOUND || this == MATCHED;
    }

    static ReplyStatus decode(WireReader reader) {
        ReplyStatus status = reader.readEnum(BY_TAG);
        return status.tag == SHARED_TAG ? reader.readEnum(BY_CODE) : status;
    }

    void encode(WireWriter writer) {
        writer.writeByte(tag);
        if (tag == SHARED_TAG) {
            int code = 0;
            while (BY_CODE[code] != this) {
                code++;
            }
            writer.writeByte(code);
        }
    }
}
