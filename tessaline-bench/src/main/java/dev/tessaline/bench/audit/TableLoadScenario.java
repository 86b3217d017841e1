package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;

import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Crashes nodes while they write streamed ranges or a clone to table files, and returns ranges to nodes that had cached them. */
final class TableLoadScenario {
    /** By this load, earlier ones have been ingested. */
    private static final int INTERRUPTED_LOAD_NUMBER = 20;

    /** A clone of the default bulk keys has about 60 files. */
    private static final int INTERRUPTED_CLONE_FILE_COUNT = 20;

    private TableLoadScenario() {}

    static void runTableLoads(AuditedCluster audit) throws IOException, InterruptedException {
        NodeProcess joiner = audit.joinNode(0);
        waitForLoad(audit, joiner);
        audit.killNodes(List.of(joiner));
        joiner.start();
        waitForLoad(audit, joiner);
        audit.killNodes(audit.cluster.getNodes());
        audit.restoreCluster();

        NodeProcess wiped = audit.getRack(1).getFirst();
        audit.expectServed("a rebuild is interrupted", audit.cluster.getNodesExcept(List.of(wiped)), () -> {
            audit.killNodes(List.of(wiped));
            wiped.deleteData();
            wiped.start();
            waitForClone(audit, wiped);
            audit.killNodes(List.of(wiped));
            audit.restoreCluster();
        });
        audit.expectServed(
                "ranges return to their former owners",
                audit.cluster.getNodesExcept(List.of(joiner)),
                () -> TopologyScenarios.finishLeave(audit, joiner, audit.cluster.startCommand(joiner, "leave")));
    }

    private static void waitForLoad(AuditedCluster audit, NodeProcess node) throws IOException, InterruptedException {
        waitForFiles(
                audit,
                node,
                "records/loading",
                "writes the table files of load %d or later".formatted(INTERRUPTED_LOAD_NUMBER),
                names -> names.stream()
                        .filter(name -> Character.isDigit(name.charAt(0)))
                        .anyMatch(name -> parseLoadNumber(name) >= INTERRUPTED_LOAD_NUMBER));
    }

    private static void waitForClone(AuditedCluster audit, NodeProcess node) throws IOException, InterruptedException {
        waitForFiles(
                audit,
                node,
                "records/clone",
                "has staged %d files of a clone".formatted(INTERRUPTED_CLONE_FILE_COUNT),
                names -> names.size() >= INTERRUPTED_CLONE_FILE_COUNT);
    }

    private static void waitForFiles(
            AuditedCluster audit,
            NodeProcess node,
            String relativePath,
            String event,
            Predicate<List<String>> fileNameCondition)
            throws IOException, InterruptedException {
        // The start deletes the load files of an earlier process before the node listens.
        node.waitUntilListening(TIMEOUT);
        File directory = node.getDataDirectory().resolve(relativePath).toFile();
        String description = node + " " + event;
        Polling.waitUntil(description, TIMEOUT, () -> {
            String[] names = directory.list();
            return names != null && fileNameCondition.test(List.of(names));
        });
        audit.recording.logEvent(description);
    }

    private static int parseLoadNumber(String fileName) {
        return Integer.parseInt(fileName.substring(0, fileName.indexOf('-')));
    }
}
