package dev.tessaline.simulator.cluster;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Models a cluster that runs release 0.4.0 or 0.5.0 and is being upgraded. An old process runs the present code at that
 * release's feature level, and neither sends nor receives the message types that were added since.
 *
 * <p>It checks that the level does not rise above the highest one that a founder has ever supported.
 */
public final class MixedReleases implements NodeObserver {
    private static final Set<Integer> LEVEL_2_MESSAGE_TYPES = Set.of(
            1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 16, 17, 18, 19, 20, 21, 22, 32, 33, 37, 38, 39, 40, 48, 49, 50, 80, 81,
            82, 83, 84, 112, 113, 114, 115, 116, 117, 118, 160, 161, 170);

    private static final Set<Integer> TYPES_ADDED_AT_LEVEL_3 = Set.of(41, 85, 86, 87, 125, 171);

    private final FeatureLevel oldLevel;
    private final List<SimulatedNode> founders;
    private final Map<NodeId, FeatureLevel> supportedLevels = new HashMap<>();
    private final Set<FeatureLevel> storedLevels = new HashSet<>();
    private final Set<SimulatedNode> raisedNodes = new HashSet<>();

    private MixedReleases(SimulatedCluster cluster, FeatureLevel oldLevel) {
        this.oldLevel = oldLevel;
        founders = cluster.getNodes().getActiveNodes();
    }

    /** Initializes {@code cluster} with {@code founderCount} nodes of release 0.4.0. */
    public static MixedReleases initializeCluster(SimulatedCluster cluster, int founderCount, TokenScheme scheme) {
        return initializeCluster(cluster, founderCount, scheme, FeatureLevel.LEVEL_2);
    }

    /** Initializes {@code cluster} with nodes that support {@code oldLevel}. Nodes that are added later run the new release. */
    public static MixedReleases initializeCluster(
            SimulatedCluster cluster, int founderCount, TokenScheme scheme, FeatureLevel oldLevel) {
        cluster.initialize(founderCount, scheme, oldLevel);
        cluster.awaitSettled();
        MixedReleases releases = new MixedReleases(cluster, oldLevel);
        cluster.getNodes().addObserver(releases);
        cluster.getNetwork().addSendListener(releases::recordSender);
        cluster.getNetwork().drop(MixedReleases::isUnknownToOldRelease);
        return releases;
    }

    public static boolean runsOldRelease(SimulatedHost host) {
        return host.getSupportedLevel() != FeatureLevel.LATEST;
    }

    public void upgradeNode(SimulatedNode node) {
        installRelease(node, FeatureLevel.LATEST);
    }

    /** Returns false if the old release would refuse the node's data directory. */
    public boolean tryDowngradeNode(SimulatedNode node) {
        if (raisedNodes.contains(node)) {
            return false;
        }
        installRelease(node, oldLevel);
        return true;
    }

    @Override
    public void onMetadataStored(SimulatedNode node, MetadataBatch batch) {
        FeatureLevel level = batch.getFeatureLevel();
        if (level == FeatureLevel.LATEST) {
            raisedNodes.add(node);
        }
        if (level == null || !storedLevels.add(level)) {
            return;
        }
        for (SimulatedNode founder : founders) {
            if (level.compareTo(supportedLevels.getOrDefault(founder.getId(), oldLevel)) > 0
                    && node.isRunning()
                    && !node.isKnownDeparted(founder.getId())) {
                throw new CheckFailure(
                        Check.FEATURE_LEVEL,
                        "%s raised the feature level before member %s was upgraded".formatted(node, founder));
            }
        }
    }

    /** A member is upgraded once any of its processes, a clone's too, has spoken with the new release. */
    private void recordSender(Packet packet) {
        supportedLevels.merge(
                packet.stamp().nodeId(),
                packet.source().getSupportedLevel(),
                BinaryOperator.maxBy(Comparator.naturalOrder()));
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
        return !runsOldRelease(host)
                || LEVEL_2_MESSAGE_TYPES.contains(type)
                || (host.getSupportedLevel() == FeatureLevel.LEVEL_3 && TYPES_ADDED_AT_LEVEL_3.contains(type));
    }
}
