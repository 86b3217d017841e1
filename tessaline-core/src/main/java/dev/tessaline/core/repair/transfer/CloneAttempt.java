package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.protocol.CopyProtocol.Description;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.protocol.FileProtocol.FileList;
import dev.tessaline.core.repair.protocol.FileProtocol.SnapshotId;
import dev.tessaline.core.repair.protocol.FileProtocol.Status;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.pull.FilePull;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One uninterrupted attempt to clone {@code ranges} from one process of a source.
 *
 * <p>It first copies the source's table files in <b>passes</b>, until few are new. Those files are only a cache, so the
 * passes need no validation and hold nothing at the source. It then has the source take a snapshot, copies the few
 * files that it lacks, and installs them. That last step is short however large the store is, so the peers' logs still
 * reach the cursors that the copy inherits.
 */
final class CloneAttempt {
    /** A pass of at most this many request timeouts is the last one. */
    private static final int LAST_PASS_TIMEOUT_COUNT = 3;

    /** Compactions can replace files faster than a slow transfer copies them. */
    private static final int MAX_PASS_COUNT = 4;

    private static final int SNAPSHOT_POLLS_PER_TIMEOUT = 30;

    enum Outcome {
        INSTALLED,
        /** A request timed out, the source restarted, or a part of the ranges was erased. */
        INTERRUPTED,
        /** The storage of either end reported an error, or the source changed during its snapshot. */
        FAILED,
        /** A clone will be possible if more takeovers start, or more old copies are erased. */
        PREMATURE,
        /** The source does not vote, so no takeover can use it. */
        INVALID_SOURCE,
        UNSUITABLE_SOURCE
    }

    private final PullContext context;
    private final LocalCopy copy;
    private final StoreFiles staging;
    private final CloneProgress progress;
    private final PeerSession session;
    private final RangeSet ranges;
    private final @Nullable CopyReplacement replacement;
    private final SnapshotId snapshotId;
    private final Consumer<Outcome> onFinished;
    private Cancellable installation = () -> {};
    private boolean snapshotRequested;
    private int passCount;

    /** @param replacement null unless this node owns {@code ranges} */
    CloneAttempt(
            PullContext context,
            CloneProgress progress,
            RangeSet ranges,
            @Nullable CopyReplacement replacement,
            Consumer<Outcome> onFinished) {
        this.replacement = replacement;
        this.context = context;
        this.copy = context.copy();
        this.staging = copy.getStore().getFiles();
        this.progress = progress;
        this.ranges = ranges;
        this.onFinished = onFinished;
        this.snapshotId = new SnapshotId(context.environment().random().nextLong());
        this.session = new PeerSession(
                context, progress.getSource(), ranges, Priority.TRANSFER, progress.getInterruptionCount(), _ -> {
                    cancel();
                    onFinished.accept(Outcome.INTERRUPTED);
                });
    }

    void start() {
        if (copy.addWriter(session)) {
            startPass();
        } else {
            finish(Outcome.INTERRUPTED);
        }
    }

    RangeSet getRanges() {
        return ranges;
    }

    /** Returns the time of the latest reply, or the present time while only this node is busy. */
    long getLastProgressNanos(long defaultNanos) {
        return progress.isInstalling() ? context.getTimeNanos() : session.getLastProgressNanos(defaultNanos);
    }

    void cancel() {
        session.close();
        installation.cancel();
        context.rate().getMinimumRate().setIncomingBytes(0);
        progress.setInstalling(false);
        deleteSnapshot();
    }

    private void startPass() {
        session.call(FileProtocol.LIST_FILES, ranges, list -> {
            switch (list.status()) {
                case OK, TOO_FEW_RANGES -> requestValidDescription(_ -> continuePass(list));
                case UNSUITABLE -> finish(Outcome.UNSUITABLE_SOURCE);
                default -> finish(Outcome.FAILED);
            }
        });
    }

    private void continuePass(FileList list) {
        long startNanos = context.getTimeNanos();
        Runnable onCopied = () -> {
            Duration maxDuration = context.settings().requestTimeout().multipliedBy(LAST_PASS_TIMEOUT_COUNT);
            if (++passCount < MAX_PASS_COUNT && context.getTimeNanos() - startNanos > maxDuration.toNanos()) {
                startPass();
            } else {
                requestValidDescription(this::requestSnapshot);
            }
        };
        Consumer<Boolean> onChecked = ready -> {
            if (ready && list.status() == Status.OK) {
                copyFiles(list.files(), onCopied);
            } else {
                finish(Outcome.PREMATURE);
            }
        };
        if (replacement == null) {
            copy.getStore()
                    .scanHeaders(
                            TokenRange.ALL,
                            null,
                            1,
                            Callback.of(page -> onChecked.accept(page.items().isEmpty()), _ -> finish(Outcome.FAILED)));
            return;
        }
        Runnable confirm = () -> replacement.confirmRedundant(ranges, failure -> onChecked.accept(failure == null));
        if (progress.hasStarted()) {
            confirm.run();
            return;
        }
        staging.measureStagedBytes(Callback.of(
                stagedBytes -> {
                    if (session.isOpen() && replacement.isWorthwhile(list.files(), stagedBytes)) {
                        confirm.run();
                    } else {
                        finish(Outcome.UNSUITABLE_SOURCE);
                    }
                },
                _ -> finish(Outcome.FAILED)));
    }

    /** A restore writes to owned ranges outside the log and the purge rules, so it is left to the stream of records. */
    private void requestValidDescription(Consumer<Description> onValid) {
        session.requestDescription(ranges, description -> {
            List<CopyState> states =
                    description.states().stream().map(Interval::value).toList();
            if (!states.stream()
                    .allMatch(state -> state.replica().role() == Role.OWNER
                            && state.replica().voting())) {
                finish(Outcome.INVALID_SOURCE);
            } else if (states.stream().anyMatch(state -> state.bounds().partial())
                    || copy.getRestoreMarker().getBackupId() != null) {
                finish(Outcome.UNSUITABLE_SOURCE);
            } else {
                onValid.accept(description);
            }
        });
    }

    /** The snapshot's id is new, so it is taken after {@code before}, and holds every write up to its cursors. */
    private void requestSnapshot(Description before) {
        snapshotRequested = true;
        session.call(FileProtocol.CREATE_SNAPSHOT, snapshotId, snapshot -> {
            switch (snapshot.status()) {
                case OK -> confirmSnapshot(before, snapshot.files());
                case PENDING ->
                    session.schedule(
                            context.settings().requestTimeout().dividedBy(SNAPSHOT_POLLS_PER_TIMEOUT),
                            () -> requestSnapshot(before));
                default -> finish(Outcome.FAILED);
            }
        });
    }

    /** Losing a copy changes its owner's entry, so equal states before and after the snapshot cover all of it. */
    private void confirmSnapshot(Description before, List<StoreFile> files) {
        requestValidDescription(after -> {
            if (after.states().equals(before.states())) {
                copyFiles(files, () -> installSnapshot(before, files));
            } else {
                finish(Outcome.FAILED);
            }
        });
    }

    private void copyFiles(List<StoreFile> files, Runnable onCopied) {
        if (session.isOpen()) {
            List<StoreFile> unverifiedFiles = progress.selectFiles(files);
            context.rate().getMinimumRate().setIncomingBytes(StoreFile.sumSizeBytes(files));
            staging.retainStagedFiles(
                    files,
                    continueOrFail(() -> new FilePull(context, session, unverifiedFiles, new FileListener(onCopied))
                            .startNextFiles()));
        }
    }

    private void installSnapshot(Description description, List<StoreFile> files) {
        deleteSnapshot();
        progress.setInstalling(true);
        Completion onInstalled = continueOrFail(() -> {
            List<Interval<PurgeBounds>> bounds = description.states().stream()
                    .map(state -> new Interval<>(state.range(), state.value().bounds()))
                    .toList();
            copy.inheritFromSource(session.getPeer(), description, bounds);
            finish(Outcome.INSTALLED);
        });
        if (replacement == null) {
            installFiles(files, Runnable::run, onInstalled);
            return;
        }
        Runnable install = () -> {
            replacement.openGap();
            installFiles(files, replacement::closeGap, onInstalled);
        };
        replacement.confirmRedundant(
                ranges, continueOrFail(() -> replacement.stopStores(ranges, continueOrFail(() -> eraseCopy(install)))));
    }

    /** An erasure aborts the writers of its ranges, so the session is none until it has ended. */
    private void eraseCopy(Runnable onErased) {
        copy.removeWriter(session);
        copy.eraseRanges(ranges, continueOrFail(() -> {
            if (copy.addWriter(session)) {
                onErased.run();
            } else {
                finish(Outcome.INTERRUPTED);
            }
        }));
    }

    /**
     * A cancelled installation may still take effect, and a concurrent write of an older record would hide a cloned one.
     * So no transfer starts until the installation and {@code lastStep} have ended.
     */
    private void installFiles(List<StoreFile> files, Consumer<Runnable> lastStep, Completion outcome) {
        Runnable resumeWriters = copy.suspendNewWriters(ranges);
        installation = staging.installSnapshot(
                files,
                ranges,
                failure -> lastStep.accept(() -> {
                    resumeWriters.run();
                    outcome.onComplete(failure);
                }));
    }

    /** The source also deletes a snapshot that nobody reads, so the request is not repeated. */
    private void deleteSnapshot() {
        if (snapshotRequested) {
            snapshotRequested = false;
            NodeId source = session.getPeer();
            Duration timeout = context.settings().requestTimeout();
            context.peers().call(FileProtocol.DELETE_SNAPSHOT, source, snapshotId, timeout, (_, _) -> {}, _ -> {});
        }
    }

    private Completion continueOrFail(Runnable nextStep) {
        return failure -> {
            if (failure != null) {
                finish(Outcome.FAILED);
            } else if (session.isOpen()) {
                nextStep.run();
            }
        };
    }

    private void finish(Outcome outcome) {
        if (session.isOpen()) {
            cancel();
            onFinished.accept(outcome);
        }
    }

    private final class FileListener implements FilePull.Listener {
        private final Runnable onCopied;

        FileListener(Runnable onCopied) {
            this.onCopied = onCopied;
        }

        @Override
        public void onReceived(int byteCount) {
            progress.addReceivedBytes(byteCount);
        }

        @Override
        public void onVerified(StoreFile file) {
            progress.addVerifiedFile(file);
        }

        @Override
        public void onMissing(StoreFile file) {
            if (snapshotRequested) {
                finish(Outcome.FAILED);
            }
        }

        @Override
        public void onFailed(StoreFile file) {
            if (!progress.allowRetry(file)) {
                finish(Outcome.UNSUITABLE_SOURCE);
            }
        }

        @Override
        public void onFinished() {
            onCopied.run();
        }
    }
}
