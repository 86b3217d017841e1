package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.NodeId;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** The identity of this process. The control loop writes it; any thread reads it. */
public final class LocalProcess {
    private final long processId;
    private final LongSupplier durablePosition;
    private final FeatureLevel supportedLevel;
    private volatile ProcessStamp identity;
    private volatile FeatureLevel featureLevel;
    private volatile boolean proxy;
    private volatile OptionalInt proxyRack = OptionalInt.empty();
    private volatile OptionalLong level5StartMicros = OptionalLong.empty();

    public LocalProcess(long processId, LongSupplier durablePosition) {
        this(processId, durablePosition, FeatureLevel.LATEST);
    }

    /** @param supportedLevel the highest level that the process reads; the simulator lowers it to model an older release */
    public LocalProcess(long processId, LongSupplier durablePosition, FeatureLevel supportedLevel) {
        this.supportedLevel = supportedLevel;
        this.featureLevel = supportedLevel;
        this.processId = processId;
        this.durablePosition = durablePosition;
        this.identity = new ProcessStamp(ProcessStamp.NO_CLUSTER, NodeId.NONE, processId, 0, 0);
    }

    /** Sets what messages say of this process. {@code generation} must be durable, or a restart could reuse it. */
    public void setIdentity(long clusterId, NodeId nodeId, long generation) {
        identity = new ProcessStamp(clusterId, nodeId, processId, generation, 0);
    }

    /** Makes this process a proxy, which is no member. It must precede every message. */
    public void setProxyRole() {
        proxy = true;
        if (supportedLevel.isAtLeast(FeatureLevel.OLDEST_FOR_PROXIES)) {
            featureLevel = FeatureLevel.OLDEST_FOR_PROXIES;
        }
    }

    public boolean isProxy() {
        return proxy;
    }

    public void setProxyRack(int rack) {
        proxyRack = OptionalInt.of(rack);
    }

    /** Returns the index of a proxy's rack. It is empty for a node, and for a proxy outside the racks. */
    public OptionalInt getProxyRack() {
        return proxyRack;
    }

    public long getProcessId() {
        return processId;
    }

    public long getClusterId() {
        return identity.clusterId();
    }

    public NodeId getNodeId() {
        return identity.nodeId();
    }

    public FeatureLevel getSupportedLevel() {
        return supportedLevel;
    }

    /** Activates {@code level}, which must be durable unless the data directory is blank. */
    public void setFeatureLevel(FeatureLevel level) {
        featureLevel = level;
    }

    /** Returns the cluster's feature level, as far as this process knows it. */
    public FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    /** Returns whether this process may write the formats of {@code level}, because every member reads them. */
    public boolean isActive(FeatureLevel level) {
        return featureLevel.isAtLeast(level);
    }

    /**
     * Returns a cluster time from which no node has written by the rules of level 4, or 0 for a cluster that was created
     * at level 5. It is empty until this node has learned it, which needs one member that knows it, or all members at
     * level 5. Nodes may return slightly different times.
     */
    public OptionalLong getLevel5StartMicros() {
        return level5StartMicros;
    }

    public void setLevel5StartMicros(long timeMicros) {
        level5StartMicros = OptionalLong.of(timeMicros);
    }

    /** Returns the stamp for a message that is sent now. */
    public ProcessStamp createStamp() {
        ProcessStamp current = identity;
        return new ProcessStamp(
                current.clusterId(), current.nodeId(), processId, current.generation(), durablePosition.getAsLong());
    }
}
