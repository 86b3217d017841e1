package dev.tessaline.server.backup.repository;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.FileNames.Stage;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.Part;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Deletes old backups, and then the files that nothing uses. It may be interrupted, and may run beside backups and other
 * prunings. Each race has the same solution: both sides write first and read second, so at least one sees the other.
 *
 * <ul>
 *   <li>A backup writes STARTED with the parts of its base, then checks that the base's manifest exists. A pruning deletes
 *       manifests, then reads the files of every stage, and keeps what they use.
 *   <li>A backup writes COMMITTING, then checks that its STARTED exists. A pruning deletes STARTED to cancel a backup that a
 *       later one has overtaken, whether it is interrupted or only slow, and then reads COMMITTING.
 *   <li>An overtaken backup writes its manifest, then checks its STARTED again. A pruning deletes STARTED, then checks that there is
 *       no manifest before it cancels a backup that need not be old. So no clock can void a backup that has succeeded.
 *   <li>A data directory is created after its STARTED. A pruning lists the directories before it reads the stages.
 * </ul>
 *
 * <p>A backup that stopped after its last check may still write its manifest at any time. So its files are deleted only after a
 * cancellation file, which stays, has made that manifest void.
 *
 * <p>An archived manifest or part cannot be read, so its backup keeps its own data directory and, unless it is marked as a full one,
 * every earlier directory.
 */
public final class Pruner {
    /** Another cluster's backup overtakes an unfinished one only by this much, since both clusters may be running. */
    private static final Duration MIN_FOREIGN_LEAD = Duration.ofDays(1);

    private final ObjectStore store;

    /** Hashes, because there are millions of names. A collision only keeps a file. */
    private final Set<Long> usedNameHashes = ConcurrentHashMap.newKeySet();

    private final Set<String> unfinishedDirectories = new HashSet<>();
    private final Set<String> archivedIds = new HashSet<>();
    private final AtomicLong deletedFileCount = new AtomicLong();

    public Pruner(ObjectStore store) {
        this.store = store;
    }

    /** Returns the ids of the complete backups other than the latest {@code keepCount} of each cluster. */
    public List<String> findOldBackups(int keepCount) throws IOException {
        Catalog catalog = Catalog.read(store, Stage.MANIFEST.findIds(listStageFiles()));
        Collection<List<String>> histories = catalog.idsByCluster().values();
        Stream<String> oldIds =
                histories.stream().flatMap(ids -> ids.stream().limit(Math.max(0, ids.size() - keepCount)));
        // A damaged backup is old if it would be so in every cluster. An archived one may be the last of another
        // cluster.
        Stream<String> oldUnreadableIds = catalog.damagedIds().stream()
                .filter(id -> !histories.isEmpty()
                        && histories.stream()
                                .allMatch(ids ->
                                        ids.size() >= keepCount && precedes(id, ids.get(ids.size() - keepCount))));
        return Stream.concat(oldIds, oldUnreadableIds)
                .sorted(FileNames.ID_ORDER)
                .toList();
    }

    /** Returns the ids of the archived backups that are never old, because their cluster is unknown. */
    public List<String> findUncountedBackups() throws IOException {
        return Catalog.read(store, Stage.MANIFEST.findIds(listStageFiles())).archivedIds();
    }

    /** Deletes the backups {@code oldIds}, and returns the number of part and data files that it deleted. */
    public long deleteBackups(List<String> oldIds) throws IOException {
        Set<String> stageFiles = listStageFiles();
        List<String> completeIds = Stage.MANIFEST.findIds(stageFiles);
        List<String> keptIds =
                completeIds.stream().filter(id -> !oldIds.contains(id)).toList();
        for (String id : keptIds) {
            // Nothing is deleted if a backup that is meant to remain cannot be read.
            markUsedFiles(Stage.MANIFEST, id);
        }
        store.checkDeletable(FileNames.DATA_DIRECTORY);
        Catalog kept = Catalog.read(store, keptIds);
        for (String id : Stage.STARTED.findIds(stageFiles)) {
            if (findIdsOfSameCluster(kept, Stage.STARTED, id).stream().anyMatch(keptId -> !precedes(keptId, id))
                    || isOvertakenByAnyCluster(id, keptIds)) {
                store.deleteFile(Stage.STARTED.getFileName(id));
            }
        }
        for (String id : Stage.COMMITTING.findIds(stageFiles)) {
            if (completeIds.contains(id)) {
                store.deleteFile(Stage.COMMITTING.getFileName(id));
                continue;
            }
            List<String> ownIds = findIdsOfSameCluster(kept, Stage.COMMITTING, id);
            if (ownIds.isEmpty()
                    ? isOvertakenByAnyCluster(id, keptIds) && !store.hasFile(Stage.MANIFEST.getFileName(id))
                    : precedes(id, ownIds.getFirst())) {
                writeCancellation(id);
            }
        }
        deleteVoidFiles();
        for (String id : oldIds) {
            store.deleteFile(Stage.MANIFEST.getFileName(id));
        }
        List<String> directories = store.listDirectory(FileNames.DATA_DIRECTORY);
        deleteUnusedFiles(directories);
        return deletedFileCount.get();
    }

    /** Cancels the backup {@code id} and deletes its files, unless it has begun to commit. */
    public void discardStartedBackup(String id) throws IOException {
        store.deleteFile(Stage.STARTED.getFileName(id));
        deleteUnusedFiles(List.of(FileNames.getDataDirectory(id)));
    }

    /**
     * Cancels the backup {@code id} and deletes its files if it stopped while it committed. A later backup of its cluster must be
     * complete, since this one could still write its manifest, and let a pruning delete its predecessors.
     */
    public void discardCommittingBackup(String id) throws IOException {
        if (store.hasFile(Stage.COMMITTING.getFileName(id)) && !store.hasFile(Stage.MANIFEST.getFileName(id))) {
            writeCancellation(id);
            deleteVoidFiles();
            deleteUnusedFiles(List.of(FileNames.getDataDirectory(id)));
        }
    }

    private void writeCancellation(String id) throws IOException {
        store.writeFile(FileNames.getCancellationFileName(id), new byte[] {'\n'}, 1);
    }

    private void deleteVoidFiles() throws IOException {
        for (String name : FileNames.findVoidFiles(listStageFiles())) {
            store.deleteFile(name);
        }
    }

    /** {@code directories} must have been listed before this call. */
    private void deleteUnusedFiles(List<String> directories) throws IOException {
        Set<String> stageFiles = markFilesOfAllStages();
        Map<String, String> fullBackups = FileNames.findFullBackups(stageFiles);
        for (String directory : directories) {
            String id = directory.substring(FileNames.DATA_DIRECTORY.length()).replace("/", "");
            boolean mayBeUsed = FileNames.isBackupId(id)
                    && archivedIds.stream()
                            .anyMatch(archivedId -> archivedId.equals(id)
                                    || (!fullBackups.containsKey(archivedId) && precedes(id, archivedId)));
            if (directory.endsWith("/") && !unfinishedDirectories.contains(directory) && !mayBeUsed) {
                deleteUnusedFiles(directory);
            }
        }
        for (Map.Entry<String, String> marker : fullBackups.entrySet()) {
            if (Stream.of(Stage.values()).noneMatch(stage -> stageFiles.contains(stage.getFileName(marker.getKey())))) {
                store.deleteFile(FileNames.getFullMarkerName(marker.getKey(), marker.getValue()));
            }
        }
    }

    private List<String> findIdsOfSameCluster(Catalog catalog, Stage stage, String id) throws IOException {
        return Catalog.readClusterId(store, stage, id).map(catalog::getIds).orElse(List.of());
    }

    /** A lost cluster makes no later backup. */
    private static boolean isOvertakenByAnyCluster(String id, List<String> keptIds) {
        return keptIds.stream()
                .anyMatch(keptId -> precedes(id, keptId) && FileNames.isOlderBy(id, keptId, MIN_FOREIGN_LEAD));
    }

    private static boolean precedes(String id, String otherId) {
        return FileNames.ID_ORDER.compare(id, otherId) < 0;
    }

    /** A file that vanishes during a pass has a successor that the listing lacks, so the last pass must see no change. Returns its listing. */
    private Set<String> markFilesOfAllStages() throws IOException {
        Set<String> previousFiles;
        Set<String> stageFiles = listStageFiles();
        do {
            for (Stage stage : Stage.values()) {
                for (String id : stage.findIds(stageFiles)) {
                    markUsedFiles(stage, id);
                }
            }
            previousFiles = stageFiles;
            stageFiles = listStageFiles();
        } while (!stageFiles.equals(previousFiles));
        return stageFiles;
    }

    private void markUsedFiles(Stage stage, String id) throws IOException {
        if (stage != Stage.MANIFEST) {
            unfinishedDirectories.add(FileNames.getDataDirectory(id));
        }
        try {
            ConcurrentIo.forEach(Manifest.read(store, stage, id).parts(), part -> markPart(stage, part));
        } catch (DamagedFileException damage) {
            if (damage.isArchived()) {
                archivedIds.add(id);
            } else if (store.hasFile(stage.getFileName(id))) {
                throw new IOException(
                        "cannot tell which files backup %s uses: %s; delete %s to give that backup up"
                                .formatted(id, damage.getMessage(), stage.getFileName(id)),
                        damage);
            }
        }
    }

    private void markPart(Stage stage, PartSummary part) throws IOException {
        // An unfinished backup may name parts that were pruned; it notices that by itself.
        if (!usedNameHashes.contains(hashName(part.name()))
                && (stage == Stage.MANIFEST || store.hasFile(part.name()))) {
            Part.read(store, part)
                    .files()
                    .forEach(use -> usedNameHashes.add(hashName(use.file().name())));
            usedNameHashes.add(hashName(part.name()));
        }
    }

    private void deleteUnusedFiles(String directory) throws IOException {
        List<String> unusedNames = new ArrayList<>();
        for (String name : store.listDirectory(directory)) {
            if (name.endsWith("/")) {
                deleteUnusedFiles(name);
            } else if (FileNames.isNodeFile(name) && !usedNameHashes.contains(hashName(name))) {
                unusedNames.add(name);
            }
        }
        ConcurrentIo.forEach(unusedNames, store::deleteFile);
        deletedFileCount.addAndGet(unusedNames.size());
    }

    private Set<String> listStageFiles() throws IOException {
        return Set.copyOf(store.listDirectory(FileNames.BACKUPS_DIRECTORY));
    }

    private static long hashName(String name) {
        return Hashing.xxh3_64().hashCharsToLong(name);
    }
}
