package dev.tessaline.bench.scale;

import dev.tessaline.bench.cluster.NodeHttp;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One host's part in one step: its clock, its nodes and the marks that it records. */
final class HostRun {
    private static final long POLL_INTERVAL_MILLIS = 200;

    private final int hostIndex;
    private final HostProcesses processes;
    private final long startMillis;
    private final long endMillis;
    private final Map<String, Long> marks = new TreeMap<>();
    private final Set<Integer> faultyNodes = new HashSet<>();
    private HostLayout layout;

    HostRun(HostLayout layout, int hostIndex, HostProcesses processes, long startMillis, long endMillis) {
        this.layout = layout;
        this.hostIndex = hostIndex;
        this.processes = processes;
        this.startMillis = startMillis;
        this.endMillis = endMillis;
    }

    /** Sleeps until {@code seconds} after the start of the step. */
    void sleepUntil(int seconds) throws InterruptedException {
        Thread.sleep(Math.max(0, startMillis + seconds * 1000L - System.currentTimeMillis()));
    }

    void recordMark(String name) {
        marks.put(name, System.currentTimeMillis());
    }

    /** Starts those of {@code nodes} that belong to this host. */
    void startNodes(List<Integer> nodes) throws IOException {
        for (int node : selectLocal(nodes)) {
            processes.startNode(layout, node);
            recordMark(HostReport.LAUNCHED);
        }
    }

    /** Kills those of {@code nodes} that belong to this host. */
    void killNodes(List<Integer> nodes) throws IOException, InterruptedException {
        if (!selectLocal(nodes).isEmpty()) {
            recordMark(HostReport.KILLED);
            processes.killNodes(selectLocal(nodes));
        }
    }

    /** Starts this host's share of the next joins and leaves, and returns its leavers. */
    List<Integer> startChanges(int joinCount, int leaveCount) throws IOException {
        List<Integer> leavers = new ArrayList<>(listLocalMembers());
        int firstJoiner = layout.getStartedCount();
        layout = layout.withChanges(joinCount, leaveCount);
        leavers.removeAll(listLocalMembers());
        startNodes(
                IntStream.range(firstJoiner, layout.getStartedCount()).boxed().toList());
        for (int node : leavers) {
            processes.startCommand(
                    List.of("leave", "--host", layout.getAddress(node).toString()));
        }
        return leavers;
    }

    /** Records when {@code leavers} have exited and each local member has been ready, unless the step ends first. */
    void awaitReady(List<Integer> leavers) throws InterruptedException {
        Queue<Integer> awaited = new ArrayDeque<>(listLocalMembers());
        while (System.currentTimeMillis() < endMillis) {
            while (!awaited.isEmpty() && NodeHttp.isReady(layout.getAddress(awaited.element()))) {
                awaited.remove();
            }
            if (awaited.isEmpty()
                    && leavers.stream()
                            .allMatch(node -> processes.findProcess(node).isEmpty())) {
                recordMark(HostReport.READY);
                return;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** Excludes {@code nodes} from the steady nodes, whose views count. */
    void markFaulty(List<Integer> nodes) {
        faultyNodes.addAll(nodes);
    }

    boolean isFaulty(int node) {
        return faultyNodes.contains(node);
    }

    /** Draws members, the same on every host and others in each step. The first of each host is spared for clients. */
    List<Integer> drawMembers(int count) {
        List<Integer> candidates = new ArrayList<>(layout.listMembers());
        candidates.removeIf(node -> node < layout.hosts().size());
        Collections.shuffle(candidates, new SplittableRandom(startMillis));
        return candidates.subList(0, Math.min(count, candidates.size()));
    }

    List<Integer> listLocalMembers() {
        return selectLocal(layout.listMembers());
    }

    List<Integer> selectLocal(List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> layout.getHostIndex(node) == hostIndex)
                .toList();
    }

    HostLayout getLayout() {
        return layout;
    }

    int getHostIndex() {
        return hostIndex;
    }

    HostProcesses getProcesses() {
        return processes;
    }

    long getStartMillis() {
        return startMillis;
    }

    Map<String, Long> getMarks() {
        return marks;
    }
}
