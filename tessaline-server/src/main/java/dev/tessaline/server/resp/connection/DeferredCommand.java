package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.RequestException;
import java.util.function.BooleanSupplier;

/** A command without operations whose {@code handler} runs once {@code reservation} has got the resources for it. */
record DeferredCommand(Request request, BooleanSupplier reservation, Runnable handler) implements PendingCommand {
    @Override
    public Progress startNextPart(long nowNanos) {
        if (!reservation.getAsBoolean()) {
            return Progress.AWAITING_ROOM;
        }
        request.getConnection().getAdmission().removeCommand(this);
        handler.run();
        return Progress.STARTED;
    }

    @Override
    public void refuse(RequestException cause) {
        request.refuseDeferred(cause);
    }

    @Override
    public boolean canUndoLaterWrite() {
        return false;
    }

    @Override
    public long getSequenceNumber() {
        return request.getSequenceNumber();
    }

    @Override
    public long getArrivalNanos() {
        return request.getArrivalNanos();
    }

    @Override
    public long getEarliestSendNanos() {
        return request.getEarliestSendNanos();
    }

    @Override
    public boolean isOldest() {
        return request.isOldest();
    }
}
