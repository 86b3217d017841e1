package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;

/** A command that needs room before it can start. It stays in its {@link CommandAdmission} until it removes itself. */
interface PendingCommand {
    /** The outcome of an attempt to start. */
    enum Progress {
        STARTED,
        /** A running operation of the same connection has to finish first. */
        AWAITING_OPERATION,
        AWAITING_ROOM,
        /** The node does not serve yet. */
        AWAITING_CLUSTER
    }

    /** Tries to start the command, or its next operation. */
    Progress startNextPart(long nowNanos);

    /** Returns false if the command has had its effect, so that it must wait for any time. */
    default boolean isRefusable() {
        return true;
    }

    /** Fails a command that has waited too long. */
    void refuse(RequestException cause);

    /** Returns how many commands of the connection precede this one. */
    long getSequenceNumber();

    long getArrivalNanos();

    /** Returns the earliest time at which the client may have sent the first byte of the command. */
    long getEarliestSendNanos();

    /** Returns how much of its wait so far counts towards the timeout of the command. */
    default long getCountedWaitNanos(KeyValueService service, long nowNanos) {
        return 0;
    }

    /** Returns whether the command could undo a later write if it ran late. A report cannot. */
    boolean canUndoLaterWrite();

    /** Returns whether its connection has written all earlier replies. */
    boolean isOldest();
}
