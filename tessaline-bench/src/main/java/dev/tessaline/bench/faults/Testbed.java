package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** A running {@link LocalCluster} with the means to inject faults. Confined to one controlling thread. */
public final class Testbed implements AutoCloseable {
    private final @Nullable PrivateNetwork network;
    private final PreloadedFaults preloadedFaults;
    private final LocalCluster cluster;
    private final LinkCapacity linkCapacity;

    /** Starts a cluster; {@code loopbackHosts} is used unless {@code features} has NETWORK. */
    public Testbed(ClusterSettings settings, NodeHosts loopbackHosts, int nodeCount, Set<TestbedFeature> features)
            throws IOException, InterruptedException {
        this(settings, loopbackHosts, nodeCount, features, LinkCapacity.UNLIMITED);
    }

    /** A limited {@code linkCapacity} implies the feature NETWORK. */
    public Testbed(
            ClusterSettings settings,
            NodeHosts loopbackHosts,
            int nodeCount,
            Set<TestbedFeature> features,
            LinkCapacity linkCapacity)
            throws IOException, InterruptedException {
        this.linkCapacity = linkCapacity;
        network = features.contains(TestbedFeature.NETWORK) || linkCapacity.isLimited()
                ? new PrivateNetwork(linkCapacity)
                : null;
        preloadedFaults =
                new PreloadedFaults(network == null ? loopbackHosts : network, settings.directory(), features);
        cluster = LocalCluster.start(settings, preloadedFaults, nodeCount);
    }

    /** Starts proxies on loopback, assigned to the racks in turn, and waits until they serve. */
    public void startProxies(int proxyCount) throws IOException, InterruptedException {
        NodeHosts hosts = new LoopbackHosts(0);
        for (int index = 0; index < proxyCount; index++) {
            String rack = LocalCluster.RACKS.get(index % LocalCluster.RACKS.size());
            cluster.addProxy(rack, preloadedFaults.addLibraries(hosts.createHost(index)))
                    .start();
        }
        for (NodeProcess proxy : cluster.getProxies()) {
            proxy.waitUntilReady(LocalCluster.START_TIMEOUT);
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Returns the capacity of each node's link while no fault limits it. */
    public LinkCapacity getLinkCapacity() {
        return linkCapacity;
    }

    public PreloadedFaults getPreloadedFaults() {
        return preloadedFaults;
    }

    public PrivateNetwork getNetwork() {
        return Objects.requireNonNull(network, "the testbed was started without the feature NETWORK");
    }

    public boolean hasNetwork() {
        return network != null;
    }

    public boolean hasDiskSnapshot(NodeProcess node) {
        return Files.exists(getSnapshotDirectory(node));
    }

    /** Copies the data directory of a running node, which is paused meanwhile so that the copy is crash-consistent. */
    public void takeDiskSnapshot(NodeProcess node) throws IOException, InterruptedException {
        deleteDiskSnapshot(node);
        node.pause();
        FileUtils.copyDirectory(
                node.getDataDirectory().toFile(), getSnapshotDirectory(node).toFile());
        node.resume();
    }

    /** Replaces the data directory of a stopped node with its snapshot. */
    public void restoreDiskSnapshot(NodeProcess node) throws IOException {
        node.deleteData();
        FileUtils.copyDirectory(
                getSnapshotDirectory(node).toFile(), node.getDataDirectory().toFile());
    }

    /** Restores the snapshot as after a reboot, so that the node has no local evidence of the rollback. */
    public void restoreDiskSnapshotWithoutProof(NodeProcess node) throws IOException {
        restoreDiskSnapshot(node);
        node.deleteDiskProof();
    }

    public void deleteDiskSnapshot(NodeProcess node) throws IOException {
        FileUtils.deleteDirectory(getSnapshotDirectory(node).toFile());
    }

    @Override
    public void close() {
        cluster.close();
        if (network != null) {
            network.close();
        }
    }

    private Path getSnapshotDirectory(NodeProcess node) {
        return cluster.getDirectory().resolve(node.getName() + ".snapshot");
    }
}
