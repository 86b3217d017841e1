package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.protocol.FileProtocol.FileChunk;
import dev.tessaline.core.repair.protocol.FileProtocol.FileChunkRequest;
import dev.tessaline.core.repair.protocol.FileProtocol.Status;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Stages verified copies of a peer's files, several at a time and each in order. It first verifies what an earlier
 * attempt or process has left of a file, and fetches the file only if that fails.
 */
public final class FilePull {
    private final PullContext context;
    private final PeerSession session;
    private final StoreFiles staging;
    private final Listener listener;
    private final Queue<StoreFile> waitingFiles;
    private int runningCount;

    /** Receives the outcome of each file. It may end the session. */
    public interface Listener {
        void onReceived(int byteCount);

        void onVerified(StoreFile file);

        /** The source no longer has {@code file}. */
        void onMissing(StoreFile file);

        /** Either end could not read or write {@code file}, or its copy was corrupt. It is fetched again. */
        void onFailed(StoreFile file);

        void onFinished();
    }

    public FilePull(PullContext context, PeerSession session, Collection<StoreFile> files, Listener listener) {
        this.context = context;
        this.session = session;
        this.staging = context.copy().getStore().getFiles();
        this.listener = listener;
        this.waitingFiles = new ArrayDeque<>(files);
    }

    public void startNextFiles() {
        if (session.isOpen() && runningCount == 0 && waitingFiles.isEmpty()) {
            listener.onFinished();
        }
        while (session.isOpen() && runningCount < context.settings().maxConcurrentChunks() && !waitingFiles.isEmpty()) {
            runningCount++;
            StoreFile file = waitingFiles.remove();
            verifyFile(file, () -> requestChunk(file, 0));
        }
    }

    private void verifyFile(StoreFile file, Runnable onInvalid) {
        Consumer<Boolean> onResult = valid -> {
            if (!session.isOpen()) {
                return;
            }
            if (valid) {
                listener.onVerified(file);
                finishFile();
            } else {
                onInvalid.run();
            }
        };
        staging.verifyStagedFile(file, Callback.of(onResult, _ -> onResult.accept(false)));
    }

    private void requestChunk(StoreFile file, long offset) {
        session.runThrottled(permit -> session.callUntilServed(
                FileProtocol.READ_FILE,
                new FileChunkRequest(file, offset, context.getChunkBytes()),
                chunk -> handleChunk(file, offset, chunk, permit)));
    }

    private void handleChunk(StoreFile file, long offset, FileChunk chunk, Throttle.Permit permit) {
        int byteCount = chunk.bytes().length;
        if (byteCount > 0) {
            context.metrics().receivedFileBytes().add(byteCount);
            listener.onReceived(byteCount);
            staging.writeChunk(file, offset, chunk.bytes(), failure -> {
                permit.release(byteCount);
                continueFile(file, offset + byteCount, failure == null);
            });
            return;
        }
        permit.release(0);
        if (chunk.status() == Status.MISSING) {
            listener.onMissing(file);
            finishFile();
        } else {
            repeatFile(file);
        }
    }

    private void continueFile(StoreFile file, long offset, boolean written) {
        if (!written) {
            repeatFile(file);
        } else if (offset < file.sizeBytes()) {
            requestChunk(file, offset);
        } else {
            verifyFile(file, () -> {
                context.corruptFiles().addReport(session.getPeer(), file, session.getRanges());
                repeatFile(file);
            });
        }
    }

    private void repeatFile(StoreFile file) {
        if (session.isOpen()) {
            context.metrics().repeatedFiles().increment();
            listener.onFailed(file);
            session.schedule(context.settings().requestTimeout().dividedBy(3), () -> requestChunk(file, 0));
        }
    }

    private void finishFile() {
        runningCount--;
        startNextFiles();
    }
}
