package dev.tessaline.bench.scale;

import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one host does during each kind of {@link Step}. */
final class StepActions {
    private static final Duration LISTEN_TIMEOUT = Duration.ofMinutes(1);
    private static final int PAUSE_SECONDS = 2;
    private static final int PAUSE_GROUP_COUNT = 10;
    private static final int CRASH_LOOP_PERIOD_SECONDS = 8;
    private static final int PARTITION_CHANGE_DELAY_SECONDS = 10;
    private static final String LOSS_MATCH = " numgen random mod 100 < 80";

    private final HostRun run;
    private final int seconds;
    private List<Integer> leavers = List.of();

    private StepActions(HostRun run, int seconds) {
        this.run = run;
        this.seconds = seconds;
    }

    /** Runs this host's part of {@code step}, and waits until its nodes are ready. */
    static void runStep(Step step, HostRun run) throws IOException, InterruptedException {
        StepActions actions = new StepActions(run, step.seconds());
        actions.runAction(step.kind());
        run.awaitReady(actions.leavers);
    }

    private void runAction(Step.Kind kind) throws IOException, InterruptedException {
        List<Integer> members = run.getLayout().listMembers();
        switch (kind) {
            case START -> createCluster();
            case IDLE -> {}
            case RESTART -> {
                run.killNodes(members);
                run.startNodes(members);
            }
            case JOIN_5_LEAVE_2 -> leavers = run.startChanges(5, 2);
            case JOIN_50_LEAVE_20 -> leavers = run.startChanges(50, 20);
            case CRASH -> crashAndRestart(run.drawMembers(1));
            case RACK_RESTART ->
                crashAndRestart(members.stream()
                        .filter(node -> HostLayout.getRack(node) == 2)
                        .toList());
            case CRASH_LOOP -> runCrashLoop(run.drawMembers(Math.ceilDiv(members.size(), 10)));
            case PAUSES -> runPauses();
            case LOSS, INBOUND_CUT, OUTBOUND_CUT ->
                runLinkFault(kind, run.drawMembers(Math.ceilDiv(members.size(), 100)));
            case RACK_PARTITION -> runPartition(host -> HostLayout.getRack(host) == 2, true);
            case HALVES_PARTITION -> runPartition(host -> host % 2 == 1, true);
            case ONE_WAY_PARTITION -> runPartition(host -> host % 2 == 1, false);
        }
    }

    private void createCluster() throws IOException, InterruptedException {
        HostLayout layout = run.getLayout();
        run.startNodes(layout.listMembers());
        if (run.getHostIndex() == 0) {
            NodeAddress address = layout.getAddress(0);
            Polling.waitUntil(
                    address + " is listening",
                    LISTEN_TIMEOUT,
                    () -> NodeHttp.fetchBody(address, "/metrics").isPresent());
            run.getProcesses().startInit(address, layout.founderCount());
        }
    }

    private void crashAndRestart(List<Integer> nodes) throws IOException, InterruptedException {
        run.killNodes(nodes);
        run.sleepUntil(seconds);
        run.startNodes(nodes);
    }

    private void runCrashLoop(List<Integer> nodes) throws IOException, InterruptedException {
        for (int second = 0; second < seconds; second++) {
            int phase = second % CRASH_LOOP_PERIOD_SECONDS;
            List<Integer> dueNodes = nodes.stream()
                    .filter(node -> nodes.indexOf(node) % CRASH_LOOP_PERIOD_SECONDS == phase)
                    .toList();
            run.sleepUntil(second);
            run.killNodes(dueNodes);
            run.startNodes(dueNodes);
        }
    }

    /** Keeps every CPU busy, and stops all nodes of this host in its turn. */
    private void runPauses() throws IOException, InterruptedException {
        List<Thread> busyThreads = Stream.generate(
                        () -> Thread.ofPlatform().daemon().start(StepActions::spinUntilInterrupted))
                .limit(Runtime.getRuntime().availableProcessors())
                .toList();
        int firstSecond = run.getHostIndex() % PAUSE_GROUP_COUNT * PAUSE_SECONDS;
        for (int second = firstSecond; second < seconds; second += PAUSE_GROUP_COUNT * PAUSE_SECONDS) {
            run.sleepUntil(second);
            run.getProcesses().sendSignal("STOP", run.listLocalMembers());
            Thread.sleep(Duration.ofSeconds(PAUSE_SECONDS));
            run.getProcesses().sendSignal("CONT", run.listLocalMembers());
        }
        run.sleepUntil(seconds);
        busyThreads.forEach(Thread::interrupt);
    }

    private static void spinUntilInterrupted() {
        while (!Thread.currentThread().isInterrupted()) {
            Thread.onSpinWait();
        }
    }

    private void runLinkFault(Step.Kind kind, List<Integer> nodes) throws IOException, InterruptedException {
        String suffix = kind == Step.Kind.LOSS ? LOSS_MATCH : "";
        List<String> matches = new ArrayList<>();
        for (int node : nodes) {
            NodeAddress address = run.getLayout().getAddress(node);
            if (kind != Step.Kind.OUTBOUND_CUT) {
                matches.add(PacketFilter.matchInbound(address) + suffix);
            }
            if (kind != Step.Kind.INBOUND_CUT) {
                matches.add(PacketFilter.matchOutbound(address) + suffix);
            }
        }
        run.markFaulty(nodes);
        try (var _ = PacketFilter.install(run.getHostIndex(), matches)) {
            run.sleepUntil(seconds);
        }
    }

    /** Three successive joiners and leavers are on both sides of every kind of partition. */
    private void runPartition(IntPredicate isInside, boolean bothWays) throws IOException, InterruptedException {
        HostLayout layout = run.getLayout();
        List<String> inside = selectHosts(isInside);
        List<String> outside = selectHosts(isInside.negate());
        List<String> matches = new ArrayList<>(PacketFilter.matchHosts(layout, inside, outside));
        if (bothWays) {
            matches.addAll(PacketFilter.matchHosts(layout, outside, inside));
        }
        try (var _ = PacketFilter.install(run.getHostIndex(), matches)) {
            run.sleepUntil(Math.min(PARTITION_CHANGE_DELAY_SECONDS, seconds));
            leavers = run.startChanges(Member.RACK_COUNT, Member.RACK_COUNT);
            run.sleepUntil(seconds);
            run.recordMark(HostReport.HEALED);
        }
    }

    private List<String> selectHosts(IntPredicate condition) {
        List<String> hosts = run.getLayout().hosts();
        return IntStream.range(0, hosts.size())
                .filter(condition)
                .mapToObj(hosts::get)
                .toList();
    }
}
