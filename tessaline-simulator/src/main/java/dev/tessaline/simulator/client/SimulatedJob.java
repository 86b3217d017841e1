package dev.tessaline.simulator.client;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.WritePermits;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The command's side of {@code backup restore --match} or {@code import}, for one key. Several nodes may work on it. */
public final class SimulatedJob {
    /** The command. */
    public enum Kind {
        RESTORE,
        IMPORT
    }

    private final Kind kind;
    private final KeyedValue record;
    private final Connections connections;
    private final BiConsumer<SimulatedNode, Runnable> permitSender;
    private final Consumer<Boolean> onEnded;
    private KeyReplacer.Selection selection = KeyReplacer.Selection.ALL;
    private byte[] lastTicket = new byte[0];
    private @Nullable Runnable lostReplyListener;
    private boolean ended;

    /**
     * Creates a job without tasks.
     *
     * @param permitSender runs the delivery of a permit that the job has sent to a node, at once or later
     * @param onEnded is told whether the key now holds the record
     */
    public SimulatedJob(
            Kind kind,
            KeyedValue record,
            CheckedClient client,
            BiConsumer<SimulatedNode, Runnable> permitSender,
            Consumer<Boolean> onEnded) {
        this.kind = kind;
        this.record = record;
        this.connections = client.getConnections();
        this.permitSender = permitSender;
        this.onEnded = onEnded;
    }

    /** Gives a restore the {@code --changed-before} of {@code timestampMicros}. */
    public void setChangedBefore(long timestampMicros) {
        setTimes(Long.MIN_VALUE, timestampMicros);
    }

    /** Gives a restore both {@code --changed-after} and {@code --changed-before}. */
    public void setTimes(long afterMicros, long beforeMicros) {
        selection = new KeyReplacer.Selection(afterMicros, beforeMicros, false, 0);
    }

    /** Gives a restore the cluster time of its start. */
    public void setStartTime(long timeMicros) {
        selection = selection.withStartTime(timeMicros);
    }

    /** Makes the job miss the reply that would end it, and runs {@code listener} instead. */
    public void dropLastReply(Runnable listener) {
        lostReplyListener = listener;
    }

    /** Continues on {@code node} after a missed reply: an import resends its ticket, and a restore repeats its task. */
    public void resendWrite(SimulatedNode node) {
        if (kind == Kind.IMPORT) {
            importRecord(node, lastTicket);
        } else {
            selection = selection.asRepeated();
            replaceKey(node);
        }
    }

    public boolean hasEnded() {
        return ended;
    }

    public void startTask(SimulatedNode node) {
        if (record.value().getEventTimeMillis().isPresent()) {
            connections.announceReportRestore(record.key());
        }
        if (kind == Kind.IMPORT) {
            importRecord(node, new byte[0]);
        } else {
            replaceKey(node);
        }
    }

    /** The job sends no further permit, but those that it has sent may still arrive. */
    public void endJob(boolean successful) {
        if (!ended) {
            ended = true;
            onEnded.accept(successful);
        }
    }

    private void handleLastReply(boolean successful) {
        Runnable listener = lostReplyListener;
        lostReplyListener = null;
        if (listener == null || !successful) {
            endJob(successful);
        } else {
            listener.run();
        }
    }

    private void replaceKey(SimulatedNode node) {
        BackupService service = node.getNode().getBackupService();
        WritePermits permits = completion -> sendPermit(node, () -> completion.onComplete(null));
        node.getHost()
                .getProcess()
                .getControlLoop()
                .eventLoop()
                .execute(() -> service.replaceKeys(
                        List.of(record), selection, permits, Callback.of(_ -> handleLastReply(true), _ -> {})));
    }

    private void importRecord(SimulatedNode node, byte[] ticket) {
        lastTicket = ticket;
        VersionedValue value = record.value();
        var arguments = new ImportedRecord(
                Objects.requireNonNull(value.value()), value.expiresAtMillis(), value.getEventTimeMillis(), ticket);
        connections.<ImportedRecord.Outcome>sendRequest(
                node, new Call(0), (service, call) -> service.importRecord(record.key(), arguments, call), outcome -> {
                    switch (outcome) {
                        case ImportedRecord.Finished(boolean stored) -> handleLastReply(stored);
                        case ImportedRecord.Unconfirmed(byte[] next) ->
                            sendPermit(node, () -> importRecord(node, next));
                    }
                });
    }

    private void sendPermit(SimulatedNode node, Runnable delivery) {
        if (!ended) {
            permitSender.accept(node, delivery);
        }
    }
}
