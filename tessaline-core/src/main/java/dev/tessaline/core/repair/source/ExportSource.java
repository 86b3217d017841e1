package dev.tessaline.core.repair.source;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.repair.protocol.ExportProtocol;
import dev.tessaline.core.repair.protocol.ExportProtocol.ExportReply;
import dev.tessaline.core.repair.protocol.ExportProtocol.ExportRequest;
import dev.tessaline.core.repair.protocol.FileProtocol.SnapshotId;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RangeExports;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves {@link ExportProtocol}. An export takes disk space, so their number is bounded, and one that nobody asks for expires. */
public final class ExportSource {
    /** A receiver renews its exports several times in this period. */
    private static final int IDLE_TIMEOUT_COUNT = 10;

    private final PullContext context;
    private final RangeExports store;
    private final BooleanSupplier mayHoldObsoleteRecords;
    private final Map<SnapshotId, Export> exports = new HashMap<>();

    private static final class Export {
        ExportReply result = ExportReply.PENDING;
        long lastRequestNanos;
        boolean abandoned;

        @Nullable
        Consumer<ExportReply> waitingReply;

        void sendResult() {
            if (waitingReply != null) {
                waitingReply.accept(result);
                waitingReply = null;
            }
        }
    }

    public ExportSource(PullContext context, BooleanSupplier mayHoldObsoleteRecords) {
        this.context = context;
        this.store = context.copy().getStore().getExports();
        this.mayHoldObsoleteRecords = mayHoldObsoleteRecords;
    }

    public void registerHandlers() {
        Rpc rpc = context.peers().rpc();
        rpc.register(ExportProtocol.CREATE_EXPORT, (_, request, reply) -> handleRequest(request, reply));
        rpc.register(ExportProtocol.DELETE_EXPORT, (_, id, reply) -> {
            deleteExport(id);
            reply.accept(id);
        });
        rpc.register(ExportProtocol.RENEW_EXPORT, (_, id, reply) -> {
            Export export = exports.get(id);
            if (export != null) {
                export.lastRequestNanos = context.getTimeNanos();
            }
            reply.accept(id);
        });
    }

    private void handleRequest(ExportRequest request, Consumer<ExportReply> reply) {
        Duration maxDelay = context.settings().requestTimeout().dividedBy(2);
        Export export = exports.get(request.id());
        if (export == null) {
            if (mayHoldObsoleteRecords.getAsBoolean()) {
                reply.accept(ExportReply.REFUSED);
                return;
            }
            if (exports.size() >= 2 * context.settings().maxConcurrentChunks()) {
                context.environment().loop().schedule(maxDelay, () -> reply.accept(ExportReply.PENDING));
                return;
            }
            export = startExport(request);
        }
        export.lastRequestNanos = context.getTimeNanos();
        export.waitingReply = reply;
        if (export.result.pending()) {
            context.environment().loop().schedule(maxDelay, export::sendResult);
        } else {
            export.sendResult();
        }
    }

    private Export startExport(ExportRequest request) {
        var export = new Export();
        exports.put(request.id(), export);
        Consumer<@Nullable RangeExport> onFinished = result -> {
            export.result = new ExportReply(false, result);
            export.sendResult();
            if (export.abandoned) {
                deleteExport(request.id());
            } else {
                scheduleExpiry(request.id(), export);
            }
        };
        store.createExport(
                request.id().value(),
                request.range(),
                context.settings().getMinExportBytes(),
                context.settings().getTargetExportBytes(),
                Callback.<@Nullable RangeExport>of(onFinished, _ -> onFinished.accept(null)));
        return export;
    }

    private void scheduleExpiry(SnapshotId id, Export export) {
        Duration timeout = context.settings().requestTimeout().multipliedBy(IDLE_TIMEOUT_COUNT);
        context.environment().loop().schedule(timeout, () -> {
            if (context.getTimeNanos() - export.lastRequestNanos >= timeout.toNanos()) {
                deleteExport(id);
            } else {
                scheduleExpiry(id, export);
            }
        });
    }

    private void deleteExport(SnapshotId id) {
        Export export = exports.get(id);
        if (export != null && export.result.pending()) {
            export.abandoned = true;
        } else if (export != null) {
            exports.remove(id);
            store.deleteExport(id.value());
        }
    }
}
