package dev.tessaline.core.repair.pull;

import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.repair.protocol.ExportProtocol;
import dev.tessaline.core.repair.protocol.ExportProtocol.ExportReply;
import dev.tessaline.core.repair.protocol.ExportProtocol.ExportRequest;
import dev.tessaline.core.repair.protocol.FileProtocol.SnapshotId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RangeExports;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.StoreFile;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One durable step of copying a range from a peer: the files of one {@link RangeExport}, and then the keys that they omit.
 *
 * <p>Invariant: it stores only what a {@link StreamStep} could have. So the source must be valid after the export, as it was
 * before, and the local purged round must admit all its records, since files pass no filter.
 */
final class ExportStep implements FilePull.Listener {
    /** A file that fails this often has a bad block, which a stream of its records makes the source notice. */
    private static final int MAX_FAILURE_COUNT = 3;

    private final PullContext context;
    private final PeerSession session;
    private final RangePull.Listener source;
    private final Listener listener;
    private final RangeExports store;
    private final SnapshotId id;
    private final Runnable cleanup = this::deleteFiles;
    private final Map<StoreFile, Integer> failureCountsByFile = new HashMap<>();

    private @Nullable RangeExport export;
    private @Nullable PeerSession fileSession;
    private boolean holdsExport;

    /** Receives the parts of the requested range. Exactly one of the last two methods ends the step. */
    interface Listener {
        /** The export does not cover {@code range}, so another step may start on it. */
        void onRemainder(TokenRange range);

        void onDurable(TokenRange range);

        /** The records of {@code range} must be streamed instead. */
        void onRefused(TokenRange range);
    }

    ExportStep(PullContext context, PeerSession session, RangePull.Listener source, Listener listener) {
        this.context = context;
        this.session = session;
        this.source = source;
        this.listener = listener;
        this.store = context.copy().getStore().getExports();
        this.id = new SnapshotId(context.environment().random().nextLong());
    }

    void start(TokenRange range) {
        store.checkImportable(range, session.createCallback(importable -> {
            if (importable) {
                holdsExport = true;
                session.addCleanup(cleanup);
                requestExport(range);
            } else {
                listener.onRefused(range);
            }
        }));
    }

    @Override
    public void onReceived(int byteCount) {
        session.addMergedBytes(byteCount);
    }

    @Override
    public void onVerified(StoreFile file) {}

    @Override
    public void onMissing(StoreFile file) {
        refuseRange(getExport().range());
    }

    @Override
    public void onFailed(StoreFile file) {
        if (failureCountsByFile.merge(file, 1, Integer::sum) == MAX_FAILURE_COUNT) {
            refuseRange(getExport().range());
        }
    }

    @Override
    public void onFinished() {
        TokenRange range = getExport().range();
        deleteExport();
        RecordLoader loader = source.admitsFiles(range) ? session.tryOpenLoader(range) : null;
        if (loader == null) {
            refuseRange(range);
            return;
        }
        loader.commitExport(getExport(), session.createCallback(accepted -> {
            session.closeLoader(loader);
            if (accepted) {
                session.runCleanup(cleanup);
                context.metrics().importedExports().increment();
                fetchOmittedKeys();
            } else {
                refuseRange(range);
            }
        }));
    }

    private void requestExport(TokenRange range) {
        session.call(ExportProtocol.CREATE_EXPORT, new ExportRequest(id, range), reply -> handleReply(range, reply));
    }

    private void handleReply(TokenRange range, ExportReply reply) {
        RangeExport result = reply.export();
        if (reply.pending()) {
            requestExport(range);
        } else if (result == null) {
            refuseRange(range);
        } else {
            export = result;
            scheduleRenewal();
            confirmSource(result.range(), () -> {
                if (result.range().last() < range.last()) {
                    listener.onRemainder(new TokenRange(result.range().last() + 1, range.last()));
                }
                fileSession = session.openSubsession();
                new FilePull(context, fileSession, result.files(), this).startNextFiles();
            });
        }
    }

    private void fetchOmittedKeys() {
        TokenRange range = getExport().range();
        session.fetchRecords(getExport().omittedKeys(), () -> confirmSource(range, () -> listener.onDurable(range)));
    }

    /** Losing a copy changes its owner's entry, so a valid state before and after a read covers that read. */
    private void confirmSource(TokenRange range, Runnable onValid) {
        session.requestDescription(RangeSet.of(range), description -> {
            source.checkSource(description.states());
            if (session.isOpen()) {
                onValid.run();
            }
        });
    }

    private void scheduleRenewal() {
        session.schedule(context.settings().requestTimeout(), () -> {
            if (holdsExport) {
                notifySource(ExportProtocol.RENEW_EXPORT);
                scheduleRenewal();
            }
        });
    }

    private void refuseRange(TokenRange range) {
        session.runCleanup(cleanup);
        listener.onRefused(range);
    }

    private void deleteExport() {
        if (holdsExport) {
            holdsExport = false;
            notifySource(ExportProtocol.DELETE_EXPORT);
        }
    }

    /** A lost request only delays the return of the source's space, or makes a file go missing. */
    private void notifySource(RpcMethod<SnapshotId, SnapshotId> method) {
        context.peers().call(method, session.getPeer(), id, context.settings().requestTimeout(), (_, _) -> {}, _ -> {});
    }

    private void deleteFiles() {
        deleteExport();
        if (fileSession != null) {
            fileSession.close();
            // A chunk that is being written would create its file again.
            context.environment()
                    .loop()
                    .schedule(context.settings().requestTimeout(), () -> store.deleteStagedFiles(getExport()));
        }
    }

    private RangeExport getExport() {
        return Objects.requireNonNull(export);
    }
}
