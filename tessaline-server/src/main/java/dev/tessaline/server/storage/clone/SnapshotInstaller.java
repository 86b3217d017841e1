package dev.tessaline.server.storage.clone;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.IoFutures;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.records.RecordDatabase;
import dev.tessaline.server.system.CLibrary;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Makes the staged files of a snapshot the tables of an empty store. It opens links to them as a second cold store,
 * applies the source's log, erases what is outside {@code ranges}, and then replaces the tables in one atomic step. The
 * staged tables are not changed, so a failure or a crash costs no transfer of them. Change files belong to one snapshot,
 * and are deleted once they are applied. The method blocks.
 *
 * @param cancellationCheck ends the installation by throwing
 */
public record SnapshotInstaller(
        RecordDatabase records,
        StagingDirectory staging,
        RangeSet ranges,
        Executor checkpointThread,
        DiskSpace.Action cancellationCheck) {

    static boolean isManifest(String fileName) {
        return fileName.startsWith("MANIFEST-");
    }

    public void installSnapshot(List<StoreFile> files) throws IOException {
        Path directory = staging.directory().resolve("tables");
        Directories.deleteRecursively(directory);
        try (var cleanup = new ResourceScope();
                var openClone = new ResourceScope()) {
            cleanup.add(() -> Directories.deleteRecursively(directory));
            linkTables(files, Files.createDirectory(directory));
            ColdStore clone = openClone.add(ColdStore.openClone(directory, records.settings()));
            for (StoreFile file : files.stream()
                    .filter(file -> ChangeFile.isChangeFile(file.name()))
                    .sorted(Comparator.comparing(StoreFile::name))
                    .toList()) {
                staging.readChanges(file, payload -> applyChanges(ChangeFile.decodeChanges(payload), clone));
                Files.delete(staging.getPath(file));
            }
            // The source may hold old copies of other ranges, whose deletions have been purged.
            clone.eraseRanges(ranges.complement(), 0, 0);
            clone.flush();
            IoFutures.runOn(checkpointThread, () -> replaceTables(clone, openClone));
        }
        // The clone's memtables were larger than those of the node will be.
        CLibrary.trimHeap();
    }

    private void linkTables(List<StoreFile> files, Path directory) throws IOException {
        for (StoreFile file : files) {
            if (!ChangeFile.isChangeFile(file.name())) {
                Files.createLink(directory.resolve(file.name()), staging.getPath(file));
            }
            if (isManifest(file.name())) {
                Files.writeString(directory.resolve("CURRENT"), file.name() + "\n", StandardOpenOption.CREATE_NEW);
            }
        }
        if (Files.notExists(directory.resolve("CURRENT"))) {
            throw new IOException("the snapshot has no MANIFEST");
        }
    }

    /** A batch must not hold two changes of one key, and a memtable takes sorted rows faster. */
    private void applyChanges(List<LogChange.OfKey> changes, ColdStore clone) throws IOException {
        cancellationCheck.run();
        Map<Key, LogChange> changesByKey = new TreeMap<>();
        for (LogChange.OfKey change : changes) {
            if (ranges.contains(change.key().getToken())) {
                changesByKey.merge(
                        change.key(), change, (_, _) -> new LogChange.OfKey(change.key(), change.value(), true));
            }
        }
        clone.write(List.copyOf(changesByKey.values()), 0);
    }

    private void replaceTables(ColdStore clone, Closeable cloneCloser) throws IOException {
        records.applyErasures();
        // An erasure that must follow the installation is submitted after its cancellation, so it is still to be
        // applied.
        cancellationCheck.run();
        if (!records.cold().isEmpty(RangeSet.ALL) || ranges.getRanges().stream().anyMatch(this::hasLoggedKey)) {
            throw new IOException("a clone needs an empty store, but this one has records");
        }
        try {
            records.cold()
                    .replaceWith(clone, cloneCloser, records.hot().getLog().getHead());
        } finally {
            ranges.getRanges().forEach(records.hot().getPurgeSchedule()::addLoadedRange);
            records.hot().getErasedRanges().markApplied(0, records.cold().getUncompactedRanges());
        }
    }

    private boolean hasLoggedKey(TokenRange range) {
        return records.hot().collectTokens(range, 1, false).tokens().hasNext();
    }
}
