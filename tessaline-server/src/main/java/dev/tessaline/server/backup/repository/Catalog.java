package dev.tessaline.server.backup.repository;

import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The complete backups of a store, by the cluster that made them. Each list of ids is oldest first.
 *
 * @param damagedIds those whose manifest is damaged, so that their cluster is unknown
 * @param archivedIds those whose manifest is archived, and whose cluster no marker names
 */
record Catalog(Map<String, List<String>> idsByCluster, List<String> damagedIds, List<String> archivedIds) {
    static Catalog read(ObjectStore store, List<String> completeIds) throws IOException {
        var catalog = new Catalog(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
        for (String id : completeIds) {
            try {
                catalog.idsByCluster
                        .computeIfAbsent(fetchClusterId(store, FileNames.Stage.MANIFEST, id), _ -> new ArrayList<>())
                        .add(id);
            } catch (DamagedFileException damage) {
                (damage.isArchived() ? catalog.archivedIds : catalog.damagedIds).add(id);
            }
        }
        return catalog;
    }

    static Optional<String> readClusterId(ObjectStore store, FileNames.Stage stage, String id) throws IOException {
        try {
            return Optional.of(fetchClusterId(store, stage, id));
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    private static String fetchClusterId(ObjectStore store, FileNames.Stage stage, String id) throws IOException {
        try {
            return Manifest.read(store, stage, id).clusterId();
        } catch (DamagedFileException damage) {
            String clusterId = damage.isArchived()
                    ? FileNames.findFullBackups(store.listDirectory(FileNames.BACKUPS_DIRECTORY))
                            .get(id)
                    : null;
            if (clusterId == null) {
                throw damage;
            }
            return clusterId;
        }
    }

    List<String> getIds(String clusterId) {
        return idsByCluster.getOrDefault(clusterId, List.of());
    }
}
