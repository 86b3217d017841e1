package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Sets the clocks of one node or one rack wrong by hours or a year, which must change no answer. */
final class WrongClockScenario {
    private static final Duration YEAR = Duration.ofDays(365);

    private final AuditedCluster audit;

    WrongClockScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        List<NodeProcess> rack = audit.getRack(0);
        for (List<NodeProcess> nodes : List.of(rack.subList(0, 1), rack)) {
            jumpClocks(nodes, Duration.ofHours(-2));
            jumpClocks(nodes, YEAR);
        }
        audit.killNodes(rack);
        audit.restoreCluster();
        sendTimedCommands();

        audit.killNodes(audit.getRack(2));
        jumpClocks(rack, YEAR.negated());
        audit.killNodes(rack);
        audit.startNodes(rack);
        sendTimedCommands();
        audit.restoreCluster();

        for (Duration offset : List.of(YEAR, Duration.ofHours(-2))) {
            restartTwoRacksThatDisagree(offset);
        }
    }

    /** No node has kept the time. Requests may be refused, but those that are served must be right. */
    private void restartTwoRacksThatDisagree(Duration offset) throws IOException, InterruptedException {
        audit.killNodes(audit.cluster.getNodes());
        setOffsets(audit.getRack(0), offset);
        audit.startNodes(audit.cluster.getNodesExcept(audit.getRack(2)));
        sleepSeconds(15);
        audit.restoreCluster();
        sendTimedCommands();
    }

    private void jumpClocks(List<NodeProcess> nodes, Duration offset) throws IOException, InterruptedException {
        List<NodeProcess> running =
                audit.cluster.getNodes().stream().filter(NodeProcess::isRunning).toList();
        audit.expectServed("the clocks of %s are off by %d h".formatted(nodes, offset.toHours()), running, () -> {
            setOffsets(nodes, offset);
            sleepSeconds(3);
            sendTimedCommands();
        });
    }

    private void setOffsets(List<NodeProcess> nodes, Duration offset) throws IOException {
        for (NodeProcess node : nodes) {
            audit.setClockOffset(node, offset);
        }
    }

    private void sendTimedCommands() throws IOException, InterruptedException {
        new TimedKeys(
                        audit.recording,
                        audit.getRack(0).getFirst(),
                        audit.getRack(1).getFirst())
                .sendCommands();
    }
}
