package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Carries leaves and removals through to their end. A fault can make the command fail, so it is repeated, as an
 * operator would, once the faults have stopped.
 */
final class Departures {
    private final Testbed testbed;
    private final LocalCluster cluster;
    private final Map<NodeProcess, AdminCommand> leaves = new LinkedHashMap<>();
    private final Map<NodeProcess, AdminCommand> removals = new LinkedHashMap<>();

    Departures(Testbed testbed) {
        this.testbed = testbed;
        this.cluster = testbed.getCluster();
    }

    void startLeave(NodeProcess node) throws IOException {
        leaves.put(node, cluster.startCommand(node, "leave"));
    }

    void startRemoval(NodeProcess node, NodeProcess contact) throws IOException {
        removals.put(node, cluster.startCommand(contact, "remove", node.getName()));
    }

    /** Waits until every leaving node has exited and no node lists a removed one, and deletes their data. */
    void finishAll(Duration timeout) throws IOException, InterruptedException {
        for (NodeProcess node : removals.keySet()) {
            discardNode(node);
        }
        Polling.waitUntilPasses(timeout, this::repeatUnfinishedCommands);
        for (NodeProcess node : leaves.keySet()) {
            discardNode(node);
        }
    }

    private Optional<String> repeatUnfinishedCommands() throws IOException, InterruptedException {
        List<String> problems = new ArrayList<>();
        for (NodeProcess node : cluster.getNodes()) {
            AdminCommand leave = leaves.get(node);
            if (leave == null) {
                node.checkNotCrashed();
                repeatRemovals(node, problems);
            } else if (node.isRunning()) {
                problems.add(node + " has not left");
                if (!leave.process().isAlive()) {
                    startLeave(node);
                }
            }
        }
        return problems.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", problems));
    }

    private void repeatRemovals(NodeProcess contact, List<String> problems) throws IOException, InterruptedException {
        Optional<ClusterStatus> status = NodeHttp.fetchStatus(contact.getAddress());
        if (status.isEmpty() || status.get().findNode(contact.getName()).isEmpty()) {
            problems.add(contact + " does not report itself as a member");
            return;
        }
        for (Map.Entry<NodeProcess, AdminCommand> removal : removals.entrySet()) {
            if (status.get().findNode(removal.getKey().getName()).isPresent()) {
                problems.add(contact + " still lists " + removal.getKey());
                if (!removal.getValue().process().isAlive()) {
                    startRemoval(removal.getKey(), contact);
                }
            }
        }
    }

    private void discardNode(NodeProcess node) throws IOException {
        cluster.retireNode(node);
        node.deleteData();
        testbed.deleteDiskSnapshot(node);
    }
}
