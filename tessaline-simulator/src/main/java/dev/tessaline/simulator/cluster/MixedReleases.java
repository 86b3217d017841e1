package dev.tessaline.simulator.cluster;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Models a cluster that runs release 0.6.0 and is being upgraded. An old process runs the present code at that
 * release's feature level, and neither sends nor receives the message types that were added since.
 *
 * <p>It checks that the level does not rise before every founder has been upgraded, and that no node stores an extension
 * before its level has risen.
 */
public final class MixedReleases implements NodeObserver {
    public static final FeatureLevel OLD_LEVEL = FeatureLevel.LEVEL_4;

    private static final Set<Integer> OLD_MESSAGE_TYPES = Set.of(
            1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 16, 17, 18, 19, 20, 21, 22, 32, 33, 37, 38, 39, 40, 41, 44, 48, 49,
            50, 51, 80, 81, 82, 83, 84, 85, 86, 87, 112, 113, 114, 115, 116, 117, 118, 125, 160, 161, 164, 165, 170,
            171, 172);

    private final List<SimulatedNode> founders;
    private final Set<NodeId> upgradedIds = new HashSet<>();
    private final Set<SimulatedNode> raisedNodes = new HashSet<>();

    private MixedReleases(SimulatedCluster cluster) {
        founders = cluster.getNodes().getActiveNodes();
    }

    /** Initializes {@code cluster} with nodes of the old release. Nodes that are added later run the new one. */
    public static MixedReleases initializeCluster(SimulatedCluster cluster, int founderCount, TokenScheme scheme) {
        cluster.initialize(founderCount, scheme, OLD_LEVEL);
        cluster.awaitSettled();
        MixedReleases releases = new MixedReleases(cluster);
        cluster.getNodes().addObserver(releases);
        cluster.getNetwork().addSendListener(releases::recordSender);
        cluster.getNetwork().drop(MixedReleases::isUnknownToOldRelease);
        return releases;
    }

    public static boolean runsOldRelease(SimulatedHost host) {
        return host.getSupportedLevel() == OLD_LEVEL;
    }

    public void upgradeNode(SimulatedNode node) {
        upgradeNode(node, FeatureLevel.LATEST);
    }

    /** Installs the release that supports {@code level}. */
    public void upgradeNode(SimulatedNode node, FeatureLevel level) {
        installRelease(node, level);
    }

    /** Returns false if the old release would refuse the node's data directory. */
    public boolean tryDowngradeNode(SimulatedNode node) {
        if (raisedNodes.contains(node)) {
            return false;
        }
        installRelease(node, OLD_LEVEL);
        return true;
    }

    @Override
    public void onMetadataStored(SimulatedNode node, MetadataBatch batch) {
        FeatureLevel level = batch.getFeatureLevel();
        if (level == null || OLD_LEVEL.isAtLeast(level) || !raisedNodes.add(node) || raisedNodes.size() > 1) {
            return;
        }
        for (SimulatedNode founder : founders) {
            if (!upgradedIds.contains(founder.getId()) && node.isRunning() && !node.isKnownDeparted(founder.getId())) {
                throw new CheckFailure(
                        Check.FEATURE_LEVEL,
                        "%s raised the feature level before member %s was upgraded".formatted(node, founder));
            }
        }
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        if (!record.value().extension().isNone()
                && node.isRunning()
                && !node.getHost().getProcess().getLocalProcess().isActive(FeatureLevel.LEVEL_5)) {
            throw new CheckFailure(Check.FEATURE_LEVEL, "%s stored %s below level 5".formatted(node, record));
        }
    }

    /** A member is upgraded once any of its processes, a clone's too, has spoken with the new release. */
    private void recordSender(Packet packet) {
        if (!runsOldRelease(packet.source())) {
            upgradedIds.add(packet.stamp().nodeId());
        }
    }

    private void installRelease(SimulatedNode node, FeatureLevel level) {
        if (node.getHost().getSupportedLevel() != level) {
            boolean running = node.isRunning();
            node.crash();
            // The crash may have completed a write of the raised level.
            node.getHost().setSupportedLevel(raisedNodes.contains(node) ? FeatureLevel.LATEST : level);
            if (running) {
                node.start();
            }
        }
    }

    private static boolean isUnknownToOldRelease(Packet packet) {
        return !knowsType(packet.source(), packet.requestType())
                || !knowsType(packet.destination(), packet.requestType());
    }

    private static boolean knowsType(SimulatedHost host, int type) {
        return !runsOldRelease(host) || OLD_MESSAGE_TYPES.contains(type);
    }
}
