package dev.tessaline.simulator.schedule;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Gives each rack a spare, injects outages for which healing must move nothing, and checks that no token map changes. */
final class BenignOutages {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final FaultContext context;
    private final RandomChoices random;
    private final HealingSettings settings;
    private final List<SimulatedNode> founders;
    private final long tokenMapDigest;

    enum Kind {
        FLAPPING,
        ANNOUNCED_STOP,
        RACK_OUTAGE,
        PARTITION,
        ONE_WITNESS_REACHES,
        PAUSED_HEALING
    }

    /** The cluster must be settled. */
    BenignOutages(FaultContext context) {
        this.context = context;
        this.random = context.random;
        this.settings = context.parameters.cluster().protocol().healing();
        this.founders = context.nodes.getActiveNodes();
        this.tokenMapDigest = founders.getFirst().getView().getTokenMap().getDigest();
    }

    void injectOutages(Consumer<Kind> onInjected) {
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            SimulatedNode spare = context.nodes.addNode(context.nodes.createName(rack));
            spare.markSpare();
            spare.start();
        }
        context.cluster.awaitSettled();
        for (int count = random.drawInt(1, 4); count > 0; count--) {
            Kind kind = random.drawElement(List.of(Kind.values()));
            SimulatedNode node = random.drawElement(founders);
            context.log("%s at %s".formatted(kind, node));
            switch (kind) {
                case FLAPPING -> flapNode(node);
                case ANNOUNCED_STOP -> stopNode(node);
                case RACK_OUTAGE -> powerOffRack(node.getRack());
                case PARTITION -> partitionCluster();
                case ONE_WITNESS_REACHES -> cutOffExceptWitness(node);
                case PAUSED_HEALING -> crashWhilePaused(node);
            }
            context.cluster.awaitSettled();
            runChecked(Duration.ofSeconds(1));
            onInjected.accept(kind);
        }
    }

    private void flapNode(SimulatedNode node) {
        for (int count = random.drawInt(1, 5); count > 0; count--) {
            Duration duration = drawBelow(settings.delay());
            switch (random.drawInt(0, 2)) {
                case 0 -> {
                    node.losePower();
                    runChecked(duration);
                    node.start();
                }
                case 1 -> runWithRule(context.cluster.partition(node.getName()), duration);
                default -> {
                    node.getHost()
                            .getProcess()
                            .getLoops()
                            .forEach(loop -> loop.eventLoop().pause(duration));
                    runChecked(duration);
                }
            }
            runChecked(random.drawMillis(3000, 8000));
        }
    }

    private void stopNode(SimulatedNode node) {
        node.stopGracefully();
        runChecked(drawBelow(settings.stopDelay()));
        node.start();
    }

    /** The machines boot in any order, within one delay. */
    private void powerOffRack(int rack) {
        List<SimulatedNode> nodes = context.nodes.getActiveNodes(rack);
        nodes.forEach(SimulatedNode::losePower);
        runChecked(drawLongDuration());
        nodes.forEach(node -> context.scheduler.schedule(
                random.drawMillis(100, (double) settings.delay().toMillis()), node::start));
        runChecked(settings.delay());
    }

    /** A single node that is cut off cannot be told from a dead one, so each side has two nodes with tokens. */
    private void partitionCluster() {
        if (founders.size() < 4) {
            return;
        }
        List<SimulatedNode> shuffled = new ArrayList<>(founders);
        Collections.shuffle(shuffled, random.generator());
        List<SimulatedNode> side = new ArrayList<>(shuffled.subList(0, random.drawInt(2, founders.size() - 2)));
        side.addAll(random.drawSubset(
                context.nodes.getActiveNodes().stream()
                        .filter(node -> !founders.contains(node))
                        .toList(),
                0.5));
        runWithRule(
                context.cluster.partition(
                        side.stream().map(SimulatedNode::getName).toArray(String[]::new)),
                drawLongDuration());
    }

    private void cutOffExceptWitness(SimulatedNode node) {
        TokenMap tokenMap = node.getView().getTokenMap();
        long token = random.drawElement(tokenMap.getTargetRanges(node.getId()).getRanges())
                .first();
        int rack = (node.getRack() + random.drawInt(1, Member.RACK_COUNT - 1)) % Member.RACK_COUNT;
        SimulatedHost witness =
                context.nodes.getNode(tokenMap.getTarget(token, rack)).getHost();
        runWithRule(
                context.cluster
                        .getNetwork()
                        .drop(packet -> packet.involvesHost(node.getHost())
                                && (packet.lane() == Lane.DATAGRAM || !packet.involvesHost(witness))),
                drawLongDuration());
    }

    private void crashWhilePaused(SimulatedNode node) {
        setPaused(random.drawElement(context.nodes.getActiveNodes()), true);
        runChecked(Duration.ofSeconds(3));
        node.crash();
        runChecked(drawLongDuration());
        setPaused(random.drawElement(context.nodes.getRunningMembers()), false);
        runChecked(drawBelow(settings.delay().minusSeconds(3)));
        node.start();
    }

    private void setPaused(SimulatedNode node, boolean paused) {
        context.cluster.runCommand(
                "pause or resume",
                callback -> node.getNode().getHealing().setPaused(paused, _ -> callback.onSuccess(Empty.INSTANCE)));
    }

    private Duration drawBelow(Duration limit) {
        return random.drawMillis(limit.toMillis() / 2.0, (double) limit.toMillis());
    }

    private Duration drawLongDuration() {
        return settings.delay().multipliedBy(random.drawInt(2, 4));
    }

    private void runWithRule(NetworkRule rule, Duration duration) {
        runChecked(duration);
        rule.remove();
    }

    private void runChecked(Duration duration) {
        context.scheduler.runUntil(() -> findChangedView().isPresent(), duration, POLL_INTERVAL);
        findChangedView().ifPresent(node -> {
            throw new CheckFailure(Check.NEEDLESS_HEALING, "the token map of %s has changed".formatted(node));
        });
    }

    private Optional<SimulatedNode> findChangedView() {
        return context.nodes.getRunningMembers().stream()
                .filter(node -> node.getView().getTokenMap().getDigest() != tokenMapDigest)
                .findFirst();
    }
}
