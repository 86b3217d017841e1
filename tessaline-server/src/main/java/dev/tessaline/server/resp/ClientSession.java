package dev.tessaline.server.resp;

import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.slots.RedirectPolicy;
import org.jspecify.annotations.Nullable;

/** The settings that a client has chosen for its connection. Confined to that connection's loop. */
final class ClientSession {
    /** What the credentials of a connection allow. */
    enum Access {
        NONE,
        READ_ONLY,
        DATA,
        ADMIN
    }

    final long id;
    final RedirectPolicy redirectPolicy = new RedirectPolicy();
    final ValueSizeEstimator valueSizes = new ValueSizeEstimator();
    Access access;
    boolean resp3;
    boolean inTransaction;
    boolean transactionHasCommands;

    @Nullable
    String name;

    ClientSession(long id, Access access) {
        this.id = id;
        this.access = access;
    }
}
