package dev.tessaline.server.backup.repository;

import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.FileNames.Stage;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.PartWriter;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, completes and finds the backups of a store. {@link Pruner} explains the order of the steps. */
public final class Repository {
    private final ObjectStore store;

    /** The ids of the backups in a store, oldest first. */
    public record Listing(List<String> completeIds, List<String> incompleteIds) {}

    public Repository(ObjectStore store) {
        this.store = store;
    }

    public Listing listBackups() throws IOException {
        List<String> names = store.listDirectory(FileNames.BACKUPS_DIRECTORY);
        List<String> completeIds = Stage.MANIFEST.findIds(names);
        return new Listing(
                completeIds,
                Stream.of(Stage.STARTED, Stage.COMMITTING)
                        .flatMap(stage -> stage.findIds(names).stream())
                        .filter(id -> !completeIds.contains(id))
                        .distinct()
                        .sorted(FileNames.ID_ORDER)
                        .toList());
    }

    /** Reads the complete backup {@code id}, or the latest one if that is null. */
    public Manifest findManifest(@Nullable String id) throws IOException {
        Listing listing = listBackups();
        if (id == null && listing.completeIds.isEmpty()) {
            throw new IOException("this location has no complete backup");
        }
        if (id != null && !listing.completeIds.contains(id)) {
            throw new IOException(
                    listing.incompleteIds.contains(id)
                            ? "backup %s is incomplete: it is running or was interrupted".formatted(id)
                            : "this location has no backup with the id '%s'; `tessaline backup list` shows the ids"
                                    .formatted(id));
        }
        return Manifest.read(store, Stage.MANIFEST, id == null ? listing.completeIds.getLast() : id);
    }

    /** Registers a new backup. The parts of the result are those that it may reuse files from: none if {@code full}. */
    public Manifest startBackup(String clusterId, Instant startTime, boolean full) throws IOException {
        while (true) {
            Listing listing = listBackups();
            long lastSequenceNumber = Stream.concat(listing.completeIds.stream(), listing.incompleteIds.stream())
                    .mapToLong(FileNames::getSequenceNumber)
                    .max()
                    .orElse(0);
            Manifest base = full ? null : findBase(listing);
            String id = FileNames.createBackupId(lastSequenceNumber + 1, startTime);
            var started = new Manifest(id, clusterId, startTime.toString(), 0, base == null ? List.of() : base.parts());
            started.write(store, Stage.STARTED);
            if (base == null || store.hasFile(Stage.MANIFEST.getFileName(base.id()))) {
                return started;
            }
            abandonBackup(id);
        }
    }

    /** Completes the backup {@code started}, whose {@code parts} must be durable and cover the ring. */
    public Manifest commitBackup(Manifest started, Collection<PartWriter.Result> parts) throws IOException {
        String id = started.id();
        var manifest = new Manifest(
                id,
                started.clusterId(),
                started.startTime(),
                parts.stream().mapToLong(PartWriter.Result::writtenBytes).sum(),
                parts.stream()
                        .map(PartWriter.Result::summary)
                        .sorted(Comparator.comparingLong(part -> part.tokens().first()))
                        .toList());
        checkHidesNoLostCluster(manifest);
        manifest.write(store, Stage.COMMITTING);
        if (!store.hasFile(Stage.STARTED.getFileName(id))) {
            store.deleteFile(Stage.COMMITTING.getFileName(id));
            throw createCancellationError(id);
        }
        manifest.write(store, Stage.MANIFEST);
        store.deleteFile(Stage.COMMITTING.getFileName(id));
        store.deleteFile(Stage.STARTED.getFileName(id));
        if (store.hasFile(FileNames.getCancellationFileName(id))) {
            throw createCancellationError(id);
        }
        return manifest;
    }

    /** Leaves the files of an unfinished backup to the next pruning. */
    public void abandonBackup(String id) throws IOException {
        store.deleteFile(Stage.STARTED.getFileName(id));
    }

    private static IOException createCancellationError(String id) {
        return new IOException("`backup prune` cancelled backup %s, because a later one is complete".formatted(id));
    }

    /** A scheduled backup may run between the loss of a cluster and its restore, which takes the latest backup. */
    private void checkHidesNoLostCluster(Manifest backup) throws IOException {
        Manifest latest = backup.getKeyCount() == 0 ? findBase(listBackups()) : null;
        if (latest != null && latest.getKeyCount() > 0 && !latest.clusterId().equals(backup.clusterId())) {
            abandonBackup(backup.id());
            throw new IOException(
                    "this cluster is empty, and its backup would supersede backup %s of another cluster; restore that first, or use another location"
                            .formatted(latest.id()));
        }
    }

    /** A damaged manifest must not stop new backups, so it makes the next one a full backup. */
    private @Nullable Manifest findBase(Listing listing) throws IOException {
        try {
            return listing.completeIds.isEmpty()
                    ? null
                    : Manifest.read(store, Stage.MANIFEST, listing.completeIds.getLast());
        } catch (DamagedFileException _) {
            return null;
        }
    }
}
