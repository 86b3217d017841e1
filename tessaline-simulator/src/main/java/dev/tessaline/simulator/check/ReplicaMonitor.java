package dev.tessaline.simulator.check;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a tracker for each key that clients use, and runs the state checkers whenever their inputs change. */
public final class ReplicaMonitor implements NodeObserver {
    private final NodeRegistry nodes;
    private final Map<Key, KeyTracker> trackers = new LinkedHashMap<>();

    public ReplicaMonitor(NodeRegistry nodes) {
        this.nodes = nodes;
    }

    /** Records that a client is about to send a request for {@code key}. */
    public Request beginRequest(Key key) {
        return new Request(trackers.computeIfAbsent(key, this::createTracker));
    }

    @Override
    public void onDataLossAccepted() {
        trackers.clear();
    }

    @Override
    public void onRangesChanged(SimulatedNode node) {
        for (KeyTracker tracker : trackers.values()) {
            if (tracker.refreshVotes(nodes, node)) {
                StaleQuorumChecker.checkKey(tracker);
            }
        }
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        KeyTracker tracker = trackers.get(record.key());
        if (tracker != null) {
            tracker.recordStore(node, record.value());
            tracker.getRevisions().checkStore(record);
            if (record.value().extension().history() != null) {
                tracker.recordProposal(record.value().version().withoutFlags());
            }
            StaleQuorumChecker.checkKey(tracker);
        }
    }

    @Override
    public void onRecordsErased(SimulatedNode node) {
        trackers.values().forEach(StaleQuorumChecker::checkKey);
    }

    private KeyTracker createTracker(Key key) {
        KeyTracker tracker = new KeyTracker(key, nodes);
        for (SimulatedNode node : nodes.getAllNodes()) {
            VersionedValue value = node.getStoredValue(key);
            if (value != null) {
                tracker.recordStore(node, value);
            }
        }
        return tracker;
    }

    /** A client request in progress. */
    public final class Request {
        private final KeyTracker tracker;
        private final long initialVoteChangeCount;
        private final Version minimumVersion;

        private Request(KeyTracker tracker) {
            this.tracker = tracker;
            this.initialVoteChangeCount = tracker.getVoteChangeCount();
            this.minimumVersion = tracker.getCompletedVersion();
        }

        /** Checks a change that the coordinator acknowledged under {@code version}. */
        public void completeWrite(Version version) {
            DurableWriteChecker.checkWrite(nodes, tracker, version.withoutFlags(), areVotesUnchanged());
            tracker.getRevisions().recordAcknowledgedWrite(version.withoutFlags());
            completeRequest(version.withoutFlags());
        }

        public void completeRead(@Nullable VersionedValue value) {
            Version version = value == null ? null : value.version().withoutFlags();
            if (version != null && version.compareTo(minimumVersion) < 0) {
                throw new CheckFailure(
                        Check.P2_FRESH_READ,
                        "a read of key %s returned %s after %s had completed"
                                .formatted(tracker.getKey(), value, minimumVersion));
            }
            completeRequest(version);
        }

        /** Checks what a backup holds. It may hold a write that no quorum has, so it completes nothing. */
        public void checkBackedUpValue(@Nullable VersionedValue value) {
            Version version = value == null || value.isTombstone()
                    ? tracker.getHighestPurgeableVersion()
                    : value.version().withoutFlags();
            if (version.compareTo(minimumVersion) < 0) {
                throw new CheckFailure(
                        Check.BACKUP_COMPLETENESS,
                        "a backup of key %s holds %s, but began after %s had completed"
                                .formatted(tracker.getKey(), value, minimumVersion));
            }
        }

        /** {@code version} is null for a read that found no value. */
        private void completeRequest(@Nullable Version version) {
            if (areVotesUnchanged()) {
                ReplyOutcomeChecker.checkQuorumExists(tracker);
            }
            if (version == null) {
                return;
            }
            if (areVotesUnchanged()) {
                DurableWriteChecker.checkStoredByTwoRacks(tracker, version);
            }
            tracker.recordCompletion(version);
            StaleQuorumChecker.checkKey(tracker);
        }

        private boolean areVotesUnchanged() {
            return tracker.getVoteChangeCount() == initialVoteChangeCount;
        }
    }
}
