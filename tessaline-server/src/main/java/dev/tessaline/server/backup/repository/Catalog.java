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
 * @param unreadableIds those whose manifest is damaged, so that their cluster is unknown
 */
record Catalog(Map<String, List<String>> idsByCluster, List<String> unreadableIds) {
    static Catalog read(ObjectStore store, List<String> completeIds) throws IOException {
        var catalog = new Catalog(new LinkedHashMap<>(), new ArrayList<>());
        for (String id : completeIds) {
            readClusterId(store, FileNames.Stage.MANIFEST, id)
                    .map(clusterId -> catalog.idsByCluster.computeIfAbsent(clusterId, _ -> new ArrayList<>()))
                    .orElse(catalog.unreadableIds)
                    .add(id);
        }
        return catalog;
    }

    static Optional<String> readClusterId(ObjectStore store, FileNames.Stage stage, String id) throws IOException {
        try {
            return Optional.of(Manifest.read(store, stage, id).clusterId());
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    List<String> getIds(String clusterId) {
        return idsByCluster.getOrDefault(clusterId, List.of());
    }
}
