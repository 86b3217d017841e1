package dev.tessaline.server.backup.repository;

import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.FileNames.Stage;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.format.PartWriter;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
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

    /** Reads the complete backup {@code id}, or if that is null the latest one, provided that all are of one cluster. */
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
        if (id == null) {
            checkSingleCluster(Catalog.read(store, listing.completeIds));
        }
        return Manifest.read(store, Stage.MANIFEST, id == null ? listing.completeIds.getLast() : id);
    }

    /**
     * Returns the id of the latest backup of {@code clusterId}, or if that is null or has none, of each cluster. It fails if a
     * manifest that may be one of those is unreadable.
     */
    public List<String> findLatestIds(@Nullable String clusterId) throws IOException {
        List<String> completeIds = listBackups().completeIds;
        Catalog catalog = Catalog.read(store, completeIds);
        boolean hasOwnBackup = catalog.idsByCluster().containsKey(clusterId);
        List<String> latestIds = catalog.idsByCluster().entrySet().stream()
                .filter(entry -> !hasOwnBackup || entry.getKey().equals(clusterId))
                .map(entry -> entry.getValue().getLast())
                .toList();
        for (String id : Stream.concat(catalog.damagedIds().stream(), catalog.archivedIds().stream())
                .toList()) {
            // Nothing shows that a damaged backup is not the only one of its cluster.
            boolean mayBeOnlyOne = !hasOwnBackup && catalog.damagedIds().contains(id);
            if (mayBeOnlyOne
                    || latestIds.isEmpty()
                    || latestIds.stream().anyMatch(latestId -> FileNames.ID_ORDER.compare(latestId, id) < 0)) {
                var _ = Manifest.read(store, Stage.MANIFEST, id);
            }
        }
        return latestIds;
    }

    private void checkSingleCluster(Catalog catalog) throws IOException {
        List<String> choices = new ArrayList<>();
        for (Map.Entry<String, List<String>> history : catalog.idsByCluster().entrySet()) {
            String latestId = history.getValue().getLast();
            choices.add("%s: the latest of cluster %s, %s"
                    .formatted(latestId, history.getKey(), describeKeyCount(latestId)));
        }
        catalog.damagedIds().forEach(id -> choices.add(id + ": damaged, so its cluster is unknown"));
        catalog.archivedIds().forEach(id -> choices.add(id + ": archived, so its cluster is unknown"));
        if (choices.size() > 1) {
            throw new IOException("this location may have backups of several clusters; select one with --id:\n  "
                    + String.join("\n  ", choices));
        }
    }

    private String describeKeyCount(String id) throws IOException {
        try {
            return String.format(
                    Locale.ROOT,
                    "with %,d keys",
                    Manifest.read(store, Stage.MANIFEST, id).getKeyCount());
        } catch (DamagedFileException damage) {
            return "but " + damage.getMessage();
        }
    }

    /** Returns the ids of the backups of {@code clusterId} that have started, and are running or were interrupted. */
    public List<String> findStartedIds(String clusterId) throws IOException {
        List<String> ids = new ArrayList<>();
        for (String id : listBackups().incompleteIds) {
            if (Catalog.readClusterId(store, Stage.STARTED, id).equals(Optional.of(clusterId))
                    || Catalog.readClusterId(store, Stage.COMMITTING, id).equals(Optional.of(clusterId))) {
                ids.add(id);
            }
        }
        return ids;
    }

    /** Registers a new backup. The parts of the result are those that it may reuse files from: none if {@code full}. */
    public Manifest startBackup(String clusterId, Instant startTime, boolean full) throws IOException {
        while (true) {
            Listing listing = listBackups();
            long lastSequenceNumber = Stream.concat(listing.completeIds.stream(), listing.incompleteIds.stream())
                    .mapToLong(FileNames::getSequenceNumber)
                    .max()
                    .orElse(0);
            Manifest base = full ? null : findBase(listing, clusterId);
            String id = FileNames.createBackupId(lastSequenceNumber + 1, startTime);
            var started = new Manifest(id, clusterId, startTime.toString(), 0, base == null ? List.of() : base.parts());
            started.write(store, Stage.STARTED);
            if (full) {
                markFullBackup(started);
            }
            if (base == null || store.hasFile(Stage.MANIFEST.getFileName(base.id()))) {
                return started;
            }
            abandonBackup(id);
        }
    }

    /** Records that {@code started} reuses no file, so that a pruning can count it and its files once the store has archived them. */
    private void markFullBackup(Manifest started) throws IOException {
        store.writeFile(FileNames.getFullMarkerName(started.id(), started.clusterId()), new byte[] {'\n'}, 1);
    }

    /** Completes the backup {@code started}, whose {@code parts} must cover the ring, or throws {@link MissingFilesException}. */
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
        Map<PartSummary, String> problems = FileInventory.findIncompleteParts(store, manifest);
        if (!problems.isEmpty()) {
            throw isOvertaken(id) ? createCancellationError(id) : new MissingFilesException(id, problems);
        }
        manifest.write(store, Stage.COMMITTING);
        if (!store.hasFile(Stage.STARTED.getFileName(id))) {
            store.deleteFile(Stage.COMMITTING.getFileName(id));
            throw createCancellationError(id);
        }
        manifest.write(store, Stage.MANIFEST);
        // The part shows that the location is mounted again, in case the manifest went to the bare mount point.
        if (!store.hasFile(manifest.parts().getFirst().name())
                || !store.hasFile(Stage.MANIFEST.getFileName(id))
                || isOvertaken(id)) {
            throw createCancellationError(id);
        }
        store.deleteFile(Stage.COMMITTING.getFileName(id));
        store.deleteFile(Stage.STARTED.getFileName(id));
        if (store.hasFile(FileNames.getCancellationFileName(id))) {
            throw createCancellationError(id);
        }
        return manifest;
    }

    /** Leaves the files of an unfinished backup to the next pruning. */
    private void abandonBackup(String id) throws IOException {
        store.deleteFile(Stage.STARTED.getFileName(id));
    }

    private boolean isOvertaken(String id) throws IOException {
        return !store.hasFile(Stage.STARTED.getFileName(id))
                && listBackups().completeIds.stream().anyMatch(otherId -> FileNames.ID_ORDER.compare(id, otherId) < 0);
    }

    private IOException createCancellationError(String id) throws IOException {
        return new IOException(
                isOvertaken(id)
                        ? "`backup prune` cancelled backup %s, because a later one is complete".formatted(id)
                        : "backup %s is incomplete: it was discarded, or the location was unmounted".formatted(id));
    }

    /** A scheduled backup may run between the loss of a cluster and its restore. That restore would then need an id. */
    private void checkHidesNoLostCluster(Manifest backup) throws IOException {
        Manifest latest = backup.getKeyCount() == 0 ? findBase(listBackups(), backup.clusterId()) : null;
        if (latest != null && latest.getKeyCount() > 0 && !latest.clusterId().equals(backup.clusterId())) {
            abandonBackup(backup.id());
            throw new IOException(
                    "this cluster is empty, and its backup would supersede backup %s of another cluster; restore that first, or use another location"
                            .formatted(latest.id()));
        }
    }

    /** A damaged manifest must not stop new backups, so it is never their base. */
    private @Nullable Manifest findBase(Listing listing, String clusterId) throws IOException {
        // A restored cluster keeps the versions of its records, so its first backup can reuse the files of its
        // predecessor.
        List<String> ownIds = Catalog.read(store, listing.completeIds).getIds(clusterId);
        List<String> ids = ownIds.isEmpty() ? listing.completeIds : ownIds;
        try {
            return ids.isEmpty() ? null : Manifest.read(store, Stage.MANIFEST, ids.getLast());
        } catch (DamagedFileException _) {
            return null;
        }
    }
}
