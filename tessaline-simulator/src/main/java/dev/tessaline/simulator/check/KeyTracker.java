package dev.tessaline.simulator.check;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What clients have been told about one key, and which versions of it have reached which disks. */
final class KeyTracker {
    private static final Version NO_VERSION = new Version(Long.MIN_VALUE, 0);

    private final Key key;
    private final Map<SimulatedNode, Version> highestStoredVersions = new HashMap<>();
    private final Map<SimulatedNode, Version> versionsAtVoteChange = new HashMap<>();
    private final RevisionChecker revisions = new RevisionChecker();
    private Version completedVersion = NO_VERSION;
    private Version highestPurgeableVersion = NO_VERSION;
    private Version highestTombstoneVersion = NO_VERSION;
    private Version highestProposedBallot = NO_VERSION;
    private List<Vote> votes;
    private List<Quorum> quorums;
    private long voteChangeCount;

    KeyTracker(Key key, NodeRegistry nodes) {
        this.key = key;
        this.votes = Vote.collectVotes(nodes, key.getToken());
        this.quorums = Quorum.findQuorums(votes);
    }

    /** Reads the votes again if that of {@code changedNode} differs, and returns whether it does. */
    boolean refreshVotes(NodeRegistry nodes, SimulatedNode changedNode) {
        if (Vote.isCurrent(votes, changedNode, key.getToken())) {
            return false;
        }
        votes = Vote.collectVotes(nodes, key.getToken());
        quorums = Quorum.findQuorums(votes);
        voteChangeCount++;
        VersionedValue value = changedNode.getStoredValue(key);
        versionsAtVoteChange.put(
                changedNode, value == null ? NO_VERSION : value.version().withoutFlags());
        return true;
    }

    /** A placeholder is no write, so it counts neither as a copy nor as a delete. */
    void recordStore(SimulatedNode node, VersionedValue value) {
        if (value.isPlaceholder()) {
            return;
        }
        Version version = value.version().withoutFlags();
        highestStoredVersions.merge(node, version, KeyTracker::selectHigher);
        if (value.isTombstone()) {
            highestTombstoneVersion = selectHigher(highestTombstoneVersion, version);
        }
        if (value.isTombstone() || value.expiresAtMillis() != VersionedValue.NO_EXPIRY) {
            highestPurgeableVersion = selectHigher(highestPurgeableVersion, version);
        }
    }

    void recordProposal(Version ballot) {
        highestProposedBallot = selectHigher(highestProposedBallot, ballot);
    }

    /** Returns the ballot that every quorum must know, unless a purge may have erased it with a later tombstone. */
    @Nullable
    Version getRequiredPromise() {
        return highestProposedBallot.compareTo(highestPurgeableVersion) > 0 ? highestProposedBallot : null;
    }

    void recordCompletion(Version version) {
        completedVersion = selectHigher(completedVersion, version);
    }

    /** Returns the nodes that have ever had {@code version} or a later one on disk. */
    List<SimulatedNode> findHolders(Version version) {
        return highestStoredVersions.entrySet().stream()
                .filter(entry -> entry.getValue().compareTo(version) >= 0)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing(SimulatedNode::getName))
                .toList();
    }

    /**
     * Returns whether {@code node} had {@code version} or a later one on disk when its vote last changed. A disk that was
     * copied from another host has records that {@link #recordStore} never saw on this one.
     */
    boolean heldAtVoteChange(SimulatedNode node, Version version) {
        return versionsAtVoteChange.getOrDefault(node, NO_VERSION).compareTo(version) >= 0;
    }

    /** Returns whether a read may find no value: a delete or an expiry can have followed every completed operation. */
    boolean mayBeAbsent() {
        return highestPurgeableVersion.compareTo(completedVersion) >= 0;
    }

    /** Returns whether the latest completed operation is a delete. */
    boolean isDeleted() {
        return highestTombstoneVersion.equals(completedVersion);
    }

    RevisionChecker getRevisions() {
        return revisions;
    }

    Key getKey() {
        return key;
    }

    Version getHighestPurgeableVersion() {
        return highestPurgeableVersion;
    }

    Version getCompletedVersion() {
        return completedVersion;
    }

    List<Vote> getVotes() {
        return votes;
    }

    List<Quorum> getQuorums() {
        return quorums;
    }

    long getVoteChangeCount() {
        return voteChangeCount;
    }

    private static Version selectHigher(Version first, Version second) {
        return first.compareTo(second) >= 0 ? first : second;
    }
}
