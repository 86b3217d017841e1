package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.List;

/** Upgrades the nodes of an old cluster between the faults of a run, and sometimes downgrades one. */
final class RollingUpgrade {
    private static final double DOWNGRADE_PROBABILITY = 0.15;

    private final FaultContext context;
    private final MixedReleases releases;
    private final double upgradeProbability;

    /** Initializes the cluster with the old release. Every node is upgraded by the time that faults stop. */
    RollingUpgrade(FaultContext context) {
        this.context = context;
        this.releases = MixedReleases.initializeCluster(
                context.cluster,
                context.parameters.founderCount(),
                context.random.drawElement(List.of(TokenScheme.values())));
        this.upgradeProbability = context.random.drawElement(List.of(0.1, 0.3, 0.6));
        beginFault();
    }

    private void beginFault() {
        context.beginFault(
                "run the old release",
                FaultSchedule.WHOLE_RUN_DURATION,
                () -> List.copyOf(context.nodes.getAllNodes()).forEach(releases::upgradeNode));
    }

    void runStep() {
        for (SimulatedNode node : context.nodes.getActiveNodes()) {
            if (MixedReleases.runsOldRelease(node.getHost()) && context.random.drawBoolean(upgradeProbability)) {
                context.log("upgrade " + node);
                releases.upgradeNode(node);
            }
        }
        SimulatedNode node = context.random.drawElement(context.nodes.getActiveNodes());
        if (context.random.drawBoolean(DOWNGRADE_PROBABILITY) && releases.tryDowngradeNode(node)) {
            context.log("downgrade " + node);
            beginFault();
        }
    }
}
